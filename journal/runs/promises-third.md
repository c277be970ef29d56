# The check against the promises, at 23a8112

This is [the same check](promises.md) against [the same list](../../test/promises/PROMISES.md), after the second round of fixes, independently of those.
Every node was its own process on one machine. **Later commits were not checked**, but for the runs at 9a2b4382 and ad8c99b4 below.

Up to sixteen clusters shared eight cores with other work. The cores were 98 to 100% busy, and at times hundreds of threads waited for them. So a promise of time that held had no help, and one that broke may have broken by the load.
To tell the load's part, most such scenarios were run once more on cores that were mostly 20 to 95% busy. Both results are given, and none was run a third time. The data was in memory, so no power was cut.

## The runs

| run | result |
|---|---|
| `check.py all` | Of 104 scenarios 89 held and 14 broke. `upgrade_from_1` was not run. The upgrades from version 2 began at 03d6772. The seeds: `shuffle` 1221638, `shuffle_witness` 2964698, `shuffle_override` 9691438, `shuffle_override_witness` 1800462. |
| By name | `abandon_then_old_disk:empty`, `backup:moved`, `damaged_everywhere:abandon`, `kafka:abandon` and `upgrade_half_way:west` held. |
| New in test/promises | **`each_link_down`, `two_return_after_blackout` and `own_writes_after_restart_in_cut` broke.** |
| `secured.py` | Held, also with a token that runs out under an open stream, and a new authority under load. The longest gap in acks was 1.1 s. |
| `trials.py` | All seven held. |
| `drive.py`, seed 613822229 | **28 safety, 161 timing** |
| `drive.py --witness`, seed 899407984 | **11 safety, 3,862 timing** |
| `chaos --duration 40s`, seed 2731337854 | No violation. With some events of its record falsified, `--recheck` exited with 1. |
| `bench --scale 0.01` | Nothing wrong among 1.7 million events. |
| The README's first steps, and the tutorial | Every command worked, with another `--dir`. |
| At 9a2b4382 | `drive.py`, seed 107548677, with its stricter rules and cores to spare: 0 safety, 0 timing. `two_return_after_blackout`, `stray_disk_after_restore`, `stray_disk_after_abandon`, `abandon_then_old_disk`, `disks_from_before_twins_rebuild` and `twin_without_volumes_in_rebuild` held. The other two new scenarios broke as before. |
| At ad8c99b4 | `each_link_down`, `partitions`, `partitions_witness`, `two_return_after_blackout`, `cap_frozen_holder` and `cap_frozen_long_lease` held, on cores half busy. |

These were written for this check, on the same rig and judge, and their scripts are not kept.

| case | result |
|---|---|
| West is put on copies of its disks in a cut, acknowledges, loses power, and is rebuilt; nothing is resent. With and without a witness | Held. |
| One node, and then a region whose twin is dead, starts on another cluster's directories | Held. They served nothing and changed no file. |
| Of the nine paths between the regions only one is left | Held. |
| Each region is frozen past the witness's takeover; then the witness is frozen, and a cut follows | Held. |
| A takeover overrules a surge | Held. The history ends on the price that a read gives. |
| Every log is damaged, and one sound copy of a disk returns | Held. |
| An upgrade from 03d6772 while a node is down | Held. The version waited for it. |
| Directories of cc033eb, from a power cut in a cut | Held. |
| The Go client through a freeze, a dead region, a cut and a false takeover | Held. |
| A mapping with dead letters, sent to both regions of a cut and then mended; `policy check`; the metrics through a cut and a clash | Right. The script failed by its own mistake: it left out the fares that its file gave to requests. |

## What broke

**One link down inside a region leaves cells without a price** (P28). It takes a link to the node that leads log shard 0. Then 6 to 11 of 24 cells had no price for over 7 s, at any node, while events and reads went on.
`partitions` showed it for 17 s. In `each_link_down`, side by side on the same cores, cc033eb held, and 23a8112 and 90e12a6e broke, so it is new and not the load.
By the code, since e01788f only that leader can tell a holder that it lacks no cap, and a holder that can't ask keeps its leases. 698d1caf mends it: both scenarios held at ad8c99b4.

**A region that lost power served no reads until all its nodes were back** (P9, P25), though two of three ran. 03d6772 served them. 8fd94a18 mends that, and `two_return_after_blackout` held at 9a2b4382.

**After a restart in a cut, a region's own watermark stands still** (P22), also after `region resume`. Its reads held the new events. At 03d6772 it moved. That is now [LOG-22](../bugs/LOG-22-own-watermark-after-a-restart-in-a-cut.md).

**A replica that trails prices by windows that end before `published_ms`** (P26). That is 36 of the outside check's 39 violations of safety, under the rules `inputs` and `variables`. One had a demand of 159, where the judge allows 140.
All that were printed were partial, with watermarks 2.4 to 12 s before `published_ms`. Judged again with the windows allowed to end as early as that watermark, and 8 s early at most, none was left. So no event is miscounted,
but the documents say that these are the inputs when it was published. The likely cause is e01788f, since which a range's present is the log's time as its replica has heard it.
698d1caf is meant to mend it. That was not checked, and it showed only on full cores.

**A flood had another client refused** (P56). Those are the other three: 21 s into `greedy`, a modest sender got 429, as the windows were 1.3 to 2.3 s behind the log. The cores were full. [ROW-29](../bugs/ROW-29-start-of-a-flood.md) is close, but speaks only of reads.

**A known issue.** `two_crash_one_returns` broke as before, with and without a witness ([PROM-11](../bugs/PROM-11-two-crash-and-one-returns.md)).

**On starved cores.** With a witness, prices were missing far longer than acks or reads. Status also said, with every path whole, that two nodes can't reach each other.

| scenario | on full cores | once more |
|---|---|---|
| `rescale_with_caps` | No fresh read for 3.1 s, and partial multipliers | held |
| `rescale_with_caps_witness` | Pauses; some cell had no price for 100 s | held |
| `rescale_with_policies` | No price for 26 s, and no fresh read for 17 s | held: multipliers were at most 1.3 s old, and 1.6 s at cc033eb beside it |
| `rolling_restart_witness` | No price for 18 s | held |
| `cut_reads_witness` | No ack for 6.6 s | held |
| `partition_witness` | No price for 19 s | held |
| `partitions_witness` | No price for 17 s and more | not run, as it meets the first fault above; held at ad8c99b4 |
| `trimmed_past_a_node` | No price for 7.5 s | held |
| `long_cut` | No ack for 9 s at the heal | held |
| `outage_past_age_limit` | `compare` took 33 s, and failed as its window left a `--history` of 20 s | held |
| `backup_witness` | Pauses, and short counts after the restore, until the resend | held |

`backup_witness` takes it that whatever west acknowledged 1.5 s before the backup has crossed, and one of west's logs had no leader just then. Short counts of that kind showed in two runs in which west's last 3 s were kept from crossing, and not in two others.
That is the likely cause, and not a proven one. The scenario is unchanged.

## Where the documents give less than the list

At 23a8112 they did so in these places, besides the known issues. 9a2b4382 puts the first two among those, and the third into the guarantees.

- P22: a region's own watermark stands still after a restart in a cut.
- P23: one region that starts with its clocks ahead in a cut serves nothing until it is rebuilt.
- P9: after an abandon in a cut a range may give no counts, and without log shard 0 a region gives no price above 1.0.
- P21: after a restart in a cut, a resend is refused if no room for identities or on disk is left. The list excepts only an abandon.
- P39: beside a witness, a region that restarts needs an operator if its twin fell silent after a cut or a takeover.
- P63: below cluster version 3, `send` refuses a file with dead letters or skipped records.

## Each promise

A name is a scenario of `check.py`, "outside" is `drive.py`, and "above" is the table of cases. "Starved" means that it broke only on full cores.

| promise | how it was checked | verdict |
|---|---|---|
| P1 | `ack_is_durable` | held, by slow fsyncs and not by a power cut |
| P2 | outside; every scenario, `old_disks_after_rebuild` too | held |
| P3 | outside; the end of every scenario | held |
| P4 | outside; `identities`, `age_limit_edge`; every scenario resends | held |
| P5 | outside; every scenario | held |
| P6 | outside; every scenario; `stream_trails` | held where it is judged: going back is excused around a false takeover or resume, an abandon and a restore |
| P7 | every read; `boots_ahead_in_cut`, `answers_after_abandon` | held, but for `backup_witness` when starved |
| P8 | outside; `one_node_down`, `one_node_loses_link`, `two_crash_one_returns` | **broken** by PROM-11, and when starved |
| P9 | `cut_reads`, `restart_in_cut`, `two_return_after_blackout` | **broken** with a node missing after a power cut, until 8fd94a18; and when starved |
| P10 | `cut_reads`; outside | held |
| P11 | the rescales; `concert` | **broken** when starved; held otherwise |
| P12 | the same | held |
| P13 | `concert` | held, at 49,985 events a second |
| P14 | `long_cut` | no double count; **paused** when starved |
| P15 | `cap_frozen_holder`, `one_node_down` | held; backpressure not checked |
| P16, P17 | outside; every scenario | held |
| P18, P19 | outside; `identities` | held |
| P20 | `age_limit_edge`, `outage_past_age_limit` | held |
| P21 | every ack; `identities` | held; with no room left not checked |
| P22 | outside; `own_writes_after_restart_in_cut` | **broken** by LOG-22 |
| P23 | `clock_steps`, `clock_creeps`, and the starts with wrong clocks | counts and epochs held; a start ahead in a cut costs the region's service until a rebuild |
| P24 | outside | held |
| P25 | outside; `two_return_after_blackout` | **broken** as P9; held otherwise |
| P26 | outside; every scenario | the steps held; **broken** in the inputs of a replica that trails |
| P27 | every scenario; `past_the_history` | held |
| P28 | `one_node_down`, `partitions`, `each_link_down`, `slow_disk` | **broken** by one link inside a region, until 698d1caf; and when starved |
| P29 | every scenario | held |
| P30, P31 | outside; the scenarios with caps | held |
| P32 | `steering_in_cut`, `abandon_loses_cap`, `old_disks_after_rebuild` | held |
| P33 | outside; `policy check`, above | held, but for the inputs of P26 |
| P34, P35 | every scenario; `past_the_history`, `export_after_abandon`; above | held, but for `backup_witness` when starved |
| P36 | `move_cut_takeover`, `abandon_loses_move`, `shuffle` | held |
| P37 | `restart_in_cut`, `survivor_restarts`, `empty_region_in_cut` | held |
| P38 | outside; `witness_both_die`; above | held |
| P39 | `witness_in_cut`, `restart_in_cut_witness`; outside | held, but prices paused when starved |
| P40 | `two_crash_one_returns`, `abandon_at_isolated_node`, `abandon_by_api_at_isolated_node` | held |
| P41 | `dead_region`, `false_takeover` | held |
| P42 | `lost_region`, `rebuild_and_rescale`, `old_disks_after_rebuild` | held |
| P43 | the scenarios with an abandon; `shuffle_override`; above | held |
| P44 | `compare` ends every scenario; `trials.py` | held |
| P45 | `trials.py`; `both_regions_without_volumes`; above | held, with the `--cluster` that `cluster up` gives |
| P46 | `lost_node`, `new_addresses`, `trimmed_past_a_node`, the stray disks | nothing lost; **paused** when starved |
| P47 | `one_disk_full`, `disks_nearly_full`, `disks_full`, `backlog_without_room` | held |
| P48 | `damaged_everywhere`, also with `:abandon`; above | held, in all three ways |
| P49 | every scenario must end healthy | held; `compare` failed once when starved |
| P50 | `backup`, `backup:moved`, `backup_witness` | held; **paused** when starved |
| P51 | `backup`, `restore_elsewhere`, `stray_disk_after_restore`, `restore_from_2` | held, but for `backup_witness` when starved |
| P52 | `rolling_restart`; `upgrade_from_2`, with its way back and with a witness; `upgrade_in_cut`; above | held; **paused** when starved; version 1 not checked |
| P53 | `steering_in_cut`, `rescale_at_once`; outside | held |
| P54 | `etcd_down` | held |
| P55 | `rolling_restart`, `slow_disk`; the metrics, above | held; the history's span not checked |
| P56 | outside's `greedy` | **broken** in one run of two, on full cores; otherwise not checked |
| P57, P58, P59 | `secured.py`, with expiry and a new authority | held |
| P60 | `identities`, `secured.py` | held |
| P61, P62 | `python_client`; the Go client, above | held |
| P63 | `identities`; a mapping, above | held |
| P64, P65 | `kafka`, `kafka:abandon`; every scenario scans | held |
| P66 | `chaos`, `bench`, the README and the tutorial | held; `bench` was given no wrong answer |

Few of the known issues have a scenario that aims at them. That a promise held here says nothing against the others.
