# The check against the promises, at 814baf6

[The list](../../test/promises/PROMISES.md) was drawn up at 03d6772, and checked there. This is the same check after the first fixes, independently of those.
Every node was its own process on one machine. **Commits after 814baf6 were not checked**, but for one case below and [some scenarios at d5c3c56](promises-again.md).

The runs shared six cores, which were 88 to 99% busy unless it says otherwise below. So a promise of time that held had little help, and one that broke may have broken by the load.
The data was in memory, so nothing here says how fast fsync is, and no power was cut.

## The runs

| run | result |
|---|---|
| `check.py all` | Of 92 scenarios 82 held, 8 broke, and 2 were skipped and run by name. The seeds: `shuffle` 10799993, `shuffle_witness` 16362703, `shuffle_override` 4798242, `shuffle_override_witness` 15748560. |
| By name | `abandon_then_old_disk:empty`, `region_boots_wrong:7200`, `blackout_wrong:2`, `damaged_everywhere:abandon`, `partition:1>3`, `upgrade_from_1` and `kafka:abandon` held. **`kafka` broke.** |
| `backup:moved` | Held. As it was written at 03d6772, without the guide's new step, it **breaks as it did then**: a zone has no price for 12.2 s. |
| `secured.py` | Held. |
| `drive.py`, seed 661941036 | 0 safety, 0 timing |
| `drive.py --witness`, seed 114685268 | 0 safety, **2 timing** |
| `drive.py --witness`, seeds 1166049258 and 1778683116, which had each failed before | 0 safety, 0 timing, on cores 87% busy. The oldest watermarks in calm or a rescale were 1.5 and 1.3 s. |

These were written for this check, on the same rig and judge, and are not in test/promises. The upgrades start from 03d6772, under load.

| scenario | result |
|---|---|
| The upgrade guide: forward under `--hold-version`, every node back, forward again, and the finish | Held. |
| A rolling upgrade in a cut; then a disk from version 2 returns, alone and in a power cut | Held. The version waited for the heal. |
| One region on each release, through a cut, a power cut, a move and east's rebuild | Held with west upgraded. With east upgraded its check of the version failed, as the script asked over dead connections; mended, it held. |
| A backup of version 2, restored after the upgrade | Held. |
| An upgrade between an abandon and its rebuild | Held. |
| An abandon that loses events, then a cut and a power cut before the rebuild, with no short count excused | Held. |
| A node of three is dead for six times `--replace-after`; it returns, another loses its disk, and all lose power | Held. |
| A region starts ten minutes ahead in a cut, and is rebuilt | **Broke P7**, as below. |

## What broke

**Known issues.** `old_disks_after_rebuild` lost 8 acknowledged batches, and no cap ([PROM-6](../bugs/PROM-6-old-disks-acknowledge.md)). `one_node_loses_link` ([PROM-4](../bugs/PROM-4-one-path-cuts-the-regions.md)) and
`two_crash_one_returns` ([PROM-11](../bugs/PROM-11-two-crash-and-one-returns.md)) broke as before, with and without a witness.

**A muted region's streams gave prices from before its crash** (P37). `restart_in_cut` broke in one run of two. A watch that is opened at a node that has just started is given publications up to 10 s old, as the node reads its log again. No read gave one.
In five restarts it showed twice, and twice at 03d6772 too, where the check had missed it. fde3dcd changes where a stream begins; five restarts at d5c3c56 showed none, which is too few to prove it.

**Multipliers were over 2 s old while policies smoothed** (P8). `rescale_with_policies`, which had held at 03d6772 on emptier cores, had one of 2.0 s in six rescales, while windows were 1.4 s old.
With a witness there were 2.5 and 2.9 s, beside windows of 2.0 and 2.3 s. The cores were 98% busy. The outside check's two were 2.3 s old, 3 s after the witness was killed. All were marked partial.
Multipliers trailed the windows by 0.4 to 1.2 s, in calm too.
Both scenarios were run once more to tell the load's part, on cores 36% busy, and held: multipliers were at most 1.6 s old, and windows 0.5 s. So smoothing still takes up to 1.1 s of the 2 s.

**A rebuild after wrong clocks takes watermarks back** (P7). For the 8 s in which it ran ahead, east gave reads with its own watermark ten minutes ahead. Events that it acknowledged after the rebuild fall behind that.
The guarantees state this limit for a region that is lost for good, and the runbook's cure for wrong clocks now leads to it. Meanwhile west's status also blamed one of its ranges, and advised more nodes.

**Kafka's connectors exit if no broker answers as they start.** `kafka` restarts two of them 18 s after the broker, which on busy cores wasn't listening yet. They said so and exited, and nothing started them again, so the topic lacked the rest.
That check at the start is in 03d6772 too. The counts and dead letters were right. Run once more on cores 36% busy, it held.

## Each promise

A name is a scenario of `check.py`, and "outside" is `drive.py`.

| promise | how it was checked | verdict |
|---|---|---|
| P1 | `ack_is_durable` | held, by slow fsyncs and not by a power cut |
| P2 | outside; every scenario | **broken** by PROM-6; held otherwise, also in `abandon_then_old_disk` and `stray_disk_after_restore` |
| P3 | outside; the end of every scenario | held |
| P4 | outside; `identities`, `age_limit_edge`; every scenario resends | held |
| P5 | every scenario; `false_takeover`, `backup_beside_twin` | held |
| P6 | every scenario; `stream_trails`, `backup_beside_twin` | held where it is judged: going back is excused around a false takeover or resume, an abandon and a restore, and streams are judged only in `stream_trails` |
| P7 | every read | **broken** by PROM-6, and by a rebuild after wrong clocks |
| P8 | outside; `one_node_down`, `one_node_loses_link`, `two_crash_one_returns`, `rescale_with_policies` | **broken** by PROM-4, PROM-11, and smoothing on busy cores |
| P9, P10 | `cut_reads`, `restart_in_cut`, `region_boots_wrong`; outside | held |
| P11, P12 | `rescale_with_caps`, `rescale_in_cut`, `rescale_at_once` | held |
| P13 | `concert` | held at the 36,000 events a second that the senders reached; 50,000 not checked |
| P14 | `long_cut` | held at a light load |
| P15 | `cap_frozen_holder`, `one_node_down` | held; backpressure not checked |
| P16, P17 | outside; every scenario | held |
| P18, P19 | outside; `identities` | held |
| P20 | `age_limit_edge`, `outage_past_age_limit` | held |
| P21, P22 | every ack; `identities`; outside | held |
| P23 | `clock_steps`, `clock_creeps`, `node_boots_wrong`, `two_boot_wrong`, `blackout_wrong`, `region_boots_wrong` | held with the link up; a start ahead in a cut costs the region's service until a rebuild |
| P24, P25, P26 | outside; `region_boots_wrong` | held |
| P27 | every scenario; `past_the_history` | held |
| P28 | `one_node_down`, `partitions`, `partition`, `slow_disk` | held |
| P29 | every scenario | held |
| P30, P31 | the scenarios with caps; `cap_frozen_long_lease`, `steering_in_cut`; outside | held |
| P32 | `steering_in_cut`, `abandon_loses_cap`, `old_disks_after_rebuild` | held; no cap fell in PROM-6's moment |
| P33 | outside | held; `policy check` not checked |
| P34, P35 | every scenario; `past_the_history`, `export_after_abandon` | held |
| P36 | `move_cut_takeover`, `abandon_loses_move`, `shuffle` | held |
| P37 | `restart_in_cut`, `survivor_restarts`, `empty_region_in_cut` | **broken** on streams; held for reads |
| P38, P39 | outside; `witness_in_cut`, `witness_both_die`, `restart_in_cut_witness` | held |
| P40 | `two_crash_one_returns`, `abandon_at_isolated_node`, `abandon_under_load` | held |
| P41 | `dead_region`, `false_takeover` | held |
| P42 | `lost_region`, `rebuild_and_rescale`, `old_disks_after_rebuild` | **broken** by PROM-6; held otherwise |
| P43 | the scenarios with an abandon; `shuffle_override` | held |
| P44 | `compare` ends every scenario; `cut_reads` | held; `trials.py` was not run |
| P45 | | not checked |
| P46 | `lost_node`, `new_addresses`, `rescale_at_once`, the stray disks | held |
| P47 | `one_disk_full`, `disks_nearly_full`, `disks_full`, `backlog_without_room` | held |
| P48 | `damaged_everywhere`, and with `:abandon` | held; the second way out not checked |
| P49 | every scenario must end healthy | held, but for PROM-4, where status names the wrong cause |
| P50 | `backup`, `backup_witness`, `backup:moved` | held, by the guide as it is now |
| P51 | `backup`, `restore_elsewhere`, `stray_disk_after_restore` | held |
| P52 | `rolling_restart`, `upgrade_from_1`, the upgrades above | held; an upgrade with a witness, or past a node that is down, not checked |
| P53 | `steering_in_cut`, `rescale_at_once`; outside | held |
| P54 | `etcd_down` | held |
| P55 | `rolling_restart`, `slow_disk`, `region_boots_wrong` | held; metrics not checked |
| P56 | outside's `greedy` | held there; otherwise not checked |
| P57, P58, P59 | `secured.py` | held; expiry and a new authority not checked |
| P60 | `identities`, `secured.py` | held |
| P61, P62 | `python_client` | held; the Go client not checked |
| P63 | `identities` | held; mappings not checked |
| P64, P65 | `kafka`, `kafka:abandon`; every scenario scans | **broke** once, when the connectors started before their broker; held otherwise |
| P66 | | not checked |

Of the known issues, only the three named above and PROM-12 have a scenario that aims at them. That a promise held here says nothing against the others.
