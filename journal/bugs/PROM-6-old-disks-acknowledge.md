# PROM-6: the disks from before a rebuild acknowledged events and caps, which were then lost

**How it showed.** A region was rebuilt, and later all its nodes started on the old disks. They acknowledged events until they heard the twin, and caps even after that. The rebuild that status asked for needed empty disks, and dropped both.

**Cause.** Until such a log hears the twin, this is a restart in a cut, in which it must take events. Nothing shipped them afterwards.

**Fix.** `internal/log/recovery/tail.go`. A log that its twin refuses takes no more events, caps or policies. If the twin's greeting shows a later rebuild than any that the log knows of, it is *superseded*:
it sends the twin its register, and all its events that were never confirmed, without being asked. The twin merges them as that region's, and its identities drop those that it has, so the sending can begin again at any time.
`region rebuild` now works on these disks. A superseded log counts as drained only once the twin has committed it all.

- The twin's position in the region's log doesn't move, so no watermark passes what the later log acknowledged and never shipped.
- If the later log comes back instead, it lacks these events. The twin records that, as it does after an override, and status asks for a rebuild.
- The old disks lack what the later log acknowledged, so their own watermark [is held](LOG-13-forgotten-override-in-a-cut.md). Once superseded, they record a loss of events, so counts and the history are fetched from the twin, and no scan passes over the hole.
- The twin forgets identities by that position, so a cut of any length loses nothing.

The twin leaves out events that are past `--max-age` at that position, since it may have had them and forgotten. Those were acknowledged before the rebuild: see [LOG-18](LOG-18-disks-away-past-the-age-limit.md).
Prices that the old disks published are sent when the rebuild is ordered: see [LOG-23](LOG-23-old-disks-vouch-for-the-history.md).

**Cost.** Two fields between twins, which an older program passes over; the rebuild then waits for the upgrade. One shipment is on its way at a time, which is about 1 MB a second for each shard.

**Tests.** `internal/log/shard/salvage_test.go`; `TestWhatDisksFromBeforeARebuildAcknowledgedIsKept` and `TestARegionThatItsTwinRefusesAcknowledgesNoCap` in the simulator. On real processes, `old_disks_after_rebuild` of test/promises.
