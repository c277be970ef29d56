# LOG-23: a region on old disks vouched for a history that lacked prices

**How it showed.** All of a region's nodes started on an old copy of their disks, beside a twin that held what had been published since. Scripts in the simulator showed three things.

1. The history's watermark passed the missing publications, with the link up too, and a cursor could go on past them (P34, P65).
2. Told to price in a cut, with no witness, the disks gave out their old epochs and versions with other values (P6). A sink takes those for no news.
3. If the disks were from before a rebuild, the next rebuild dropped what they had published (P34).

**Cause.** Each was left out of an earlier fix. [LOG-13](LOG-13-forgotten-override-in-a-cut.md) held only the counts of a log that is `unheard`. [PROM-7](PROM-7-old-snapshot-repeats-epochs.md) passed over terms only beside a witness.
[PROM-6](PROM-6-old-disks-acknowledge.md) salvaged only events and caps.

**Fix.**

1. A log that is `unheard` may lack prices, as one that is unconfirmed may. The history's watermarks stay where the twin last confirmed it, and the gateway asks the twin. A scan is refused unless its span ends before there.
2. An operator's word passes over terms as the witness's does, for all the time since the twin last confirmed the log. See `internal/log/control/terms.go`.
   No epoch recurs then. But those of disks from before a rebuild or a move of a zone are lower than the ones that followed it, as after any restore.
3. A superseded log that is told to drain stops publishing, recalls its own records as in [ROW-10](ROW-10-rebuild-drops-the-twins-lost-prices.md), and sends the pages with its salvage.
   It takes all that the twin never confirmed. If there are none, it asks no range.
   At first it took only those past the twin's position. That dropped what the disks had published in a cut before they were replaced, or by a slow clock (P43).
   Those now appear behind the twin's watermark, which had passed them while they were only on lost disks. A cursor that is past them doesn't get them, which is open as [LOG-18](LOG-18-disks-away-past-the-age-limit.md).

**Cost.** After a whole region restarts in a cut, its Kafka sink waits until the twin is heard or rebuilt, also if the region has taken over. The topic keeps its last prices meanwhile. Status says why.
That is [LOG-27](LOG-27-scans-wait-after-a-restart-in-a-cut.md).
A resume or a takeover after a restart that comes days into a cut counts as one of a log's 255 overrides. One more field in `Recall`, from cluster version 3, and one in status.

**Tests.** internal/harness/sim/olddisks_test.go and superseded_test.go, and `TestNoCursorPassesAHoleInTheHistory` in internal/gateway. On real processes, `old_disks_price_in_cut` of test/promises, also with `:rebuilt`.
Every script that puts a region's disks back now has each node's history judged twenty times a second. And every seed is owed the publications that had reached the twin's log, where an override or a lost region used to excuse all that came before it.
