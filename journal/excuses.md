# The judges' excuses, in one table

**The problem.** Four judges each decided by themselves when a fault excuses an answer: in over 200 places, with no names.
Nobody could say whether an excuse matched a documented assumption, or whether any run used it. Some had outlived the rule that they were written for.

**What was done.** Each judge has one function through which an excuse passes, under a name, and which counts it. [The table](../docs/reference/excuses.md) has 79:
23 of `chaos`, 26 of the simulator and its operator, 17 of test/outside and 13 of test/promises. No verdict was meant to change. [Some were narrowed afterwards](#narrowed-since).

| option | |
|---|---|
| A registry of constants, from which the page is generated | Not taken. Two judges are in Python, and test/outside is to share nothing with the others. It would take three registries. |
| **A string literal at each call, and a test that reads the source** | Taken. One pattern serves each judge. A report can't list the excuses that were never used, but the table does. |
| Counting only breaches that were let pass | Taken where the check is one comparison. Elsewhere the excuse skips a search or widens a bound, and both would have to be computed twice. Those are marked †. |

The test can't see a new condition that bypasses the function. That is left to whoever reads the change.

## Excuses that stand for nothing

| judge | excuse | |
|---|---|---|
| simulator | `restart_witness` | The operator restarts the witness after a takeover, "as the runbook says". That step left the runbook with the fix of [AUD-3](bugs/AUD-3-takeover-unheard-by-witness.md). So the seeds didn't try what an operator now does. Since removed. |
| simulator | `range_lost` | In any seed with wrong clocks, a range may lose every checkpoint and be abandoned, though nothing was given up. No document says that wrong clocks can cost that. The reads are still recounted. Since removed for clocks. |
| promises | `cap_late` | Both `shuffle` scenarios set the 2 s of promise 8 aside throughout, though it is promised in any fault. `chaos` and test/outside have no such excuse. Since removed. |
| promises | `slow_disks_partial` | It excuses a `partial` flag that contradicts its own watermark. Slow disks may make an answer old, but not mislabel it. Since removed. |
| chaos | `node_fails_in_rescale` | Any node may refuse everything for a whole rescale, and not only one that joins or leaves. test/outside times each node that stays. Since narrowed to that. |

## Excuses that are wider than their assumption

| judge | excuse | how |
|---|---|---|
| promises | `price_jump` | The widest. It sets four rules aside for every cell of both regions, where the documents allow one jump at a change of owner. It is granted in 54 places, and in 23 of those until the scenario ends. The rule on `as_of_ms` is among the four, so `long_outage` doesn't judge it, even without a witness. |
| promises | `epoch_order` | `python_client` has it from its start, though its false takeover comes last. |
| promises | `clocks_partial`, `fall_under_caps` | Most last for the whole scenario. The second also excuses rises. |
| simulator | `rebuild`, `order_refused` | One rebuild excuses the first for good, and one abandon the second. |
| simulator | `never_recovers` | A twin that is being rebuilt at that moment ends the run as if both regions had run ahead. |
| simulator | `clocks_margin` | One wrong clock widens it for the rest of the run, while the assumption is of most clocks. |
| chaos | `pause_in_fault`, `stale_in_fault` | They cover every round that has a fault, even one dead node. test/outside holds that to 5 s and to fresh answers. |
| chaos | `past_in_fault` | Any fault or cut, where the promise excepts only a takeover, a rebuild or an abandon. |
| chaos | `clocks_dates` | Any one wrong clock, where the assumption is of most. The lead of 15 s stays allowed once the clocks are right again. The other `clocks_` excuses also cover both regions for one node's clock. |
| chaos | `term_leaps`, `overruled` | With a witness, any round that may stop a log counts as the loss of either region. |
| chaos | `fall_under_caps` | It holds for a cell's whole run, once a cap has covered it. |
| chaos, outside | `neighbours_in_fault` | Any mean from 1.0 to 5.0 will do. The guide promises the neighbour's last target. |
| chaos, outside | `drop_lacks_neighbours` | The guide allows it only before the neighbours are heard. Neither judge knows when that is. Neither excuses [PRICE-21](bugs/PRICE-21-drop-to-a-cap-lacks-an-input.md), which is a drop to a cap. |
| outside | `lift_refused` | It also holds in calm, and in the region that took the cap. |
| outside | `zone_changes_region`, `reaffirmed` | Any fault of a whole region will do, also without a witness or a takeover. The second has no end. |

No excuse stands for a known issue. None lets an event count twice, an epoch have two owners, or a multiplier exceed a cap that its watermark has reached.

## Narrowed since

[REC-52](bugs/REC-52-one-dead-node-excused-any-pause.md) to [REC-56](bugs/REC-56-the-simulated-operator-cures-too-much.md) have the later ones.

The simulator's, which change no fault that a seed draws. The counts are the share of seeds that used each, of 300 before and 500 after, from 9100000.

| excuse | it used to | it now | before | after |
|---|---|---|--:|--:|
| `lost_publication` | Reach back to the start of the run | Covers only what the twin's watermark had not passed at the loss | 23% | 5% |
| `in_force_before_loss` | The same | The same. Its uses in a seed fell from 59 to 43 | 25% | 26% |
| `reuse_after_loss` | Last for good | Needs a loss between the two versions, or one that is not mended. Only breaches count now | 12% | 0.2% |
| `price_jump` | Allow any price | Wants the last publication that had crossed, or a later one. 796 changes of region were held to that | 62% | 59% |
| `undeclared_loss` | Cover every log if one was unseen | Goes by the event's own log | 1 seed | 1 seed |
| `epoch_order`, `in_force_unordered`, `regions_differ`, `range_lost`, `log_refused`, `wipe_after_abandon` | Last for good. So did the leave to lose uncopied events in any later abandon | End once both regions are healthy and a later comparison finds them equal, as in 8% of seeds | | |
| `never_recovers` | End a run during a takeover | Waits for the takeover | none | none |

No false alarm came in those 500 seeds, nor in 1,000 from 1009200000.
A report of lost prices alone may still come at any time after an abandon. No comparison covers prices, and three scripts show a range that reports them after one.

## Two allowances of 1 s in test/promises

Each was added after a failure, and has since had a second reading. Both failures were the judge's, and neither second followed from a promise.

| rule | what the documents give | the rule now |
|---|---|---|
| `watermark_fell`, in `idle_power_cuts` | A dormant log's watermark goes back to what the twin last confirmed. Each entry of the twin carries that | The floor is what the twin had given out before the commit time up to which this region had merged the twin's log. It was met to the millisecond |
| `signal_price` | A publication is committed before its date, and no other can be dated in the next 250 ms | A price may be off the target of inputs from before its date for those 250 ms. After that the history must show a next publication that was made within them |

`restart_under_overload` judged only the recovery, and so held at a goodput of 0.015. It now wants half of the benchmark's 0.85, which leaves a crash 5 s in 10, and no pause of acks or prices over 5 s.

Without their excuses, `every_disk_slow` had no wrong `partial`, and `shuffle` no late cap. **Both failed on time**, with passive standbys on four shared CPUs: a cell had no price for 5.3 s in the first, and the east gave no ack for 5.5 s in the second (seed 15887836).

## Which scenarios `chaos` could take over

At 1b85b225 test/promises has 125 scenarios, and runs 38 of them again with a witness. **None can be replaced by a list of `--faults` with no check lost**, so none has been removed.
The tables compare the scenarios with [the faults and rules of `chaos`](../docs/reference/chaos.md) by reading: the code of those that come closest, and the descriptions of the rest. No list below was run for this.

### What every scenario would lose

| check in `rig.py` | what `chaos` has |
|---|---|
| `lost_for_good`, `counted_twice`: each batch has a cell of its own, so a loss is named | Bounds on shared cells, in whose counts a loss and a double count can cancel |
| `scan_lacks`: a scan by cursor gives every publication. The `narrow` scenarios skip it | It lists each cell's history, and uses no cursor |
| `stream_silent`: a stream without a snapshot gives each cell's last publication | It judges only what such a stream does show |
| `undeclared`: a batch that was given up lies in a declared gap | It reads no gaps, as its faults lose nothing that the twin lacks |
| `compare`: the command succeeds at the end | It goes by status |

### Scenarios whose faults `chaos` has

*Service* means that acks, reads and prices are owed within 5 s while the fault lasts. `chaos` owes that only in a lone cut or rescale, and from the other nodes beside a lost domain or a slow node; otherwise it grants `pause_in_fault`.
It also draws its victims, lengths and overlaps, so it reaches a scenario's sequence only by chance. A scenario's `_witness` form needs `--witness`.

| scenario | `chaos --faults` | its own checks that would be lost |
|---|---|---|
| `rescale_with_caps`, `rescale_with_policies` | `add_node,remove_node` | **None.** `paused`, `stale`, and the rules on caps and smoothing cover them |
| `rescale_in_cut` | `cut,add_node,remove_node,empty_disk` | Service; a rescale that ends before the heal |
| `rescale_at_once` | `add_node,remove_node` | Several at once; the refusal of a removal that leaves too few |
| `concert`, `rescale_in_drain` | `add_node,remove_node`; the same with `cut,kill` | The load: 50,000 events a second in one cell, or the benchmark's backlog |
| `cut_reads` | `cut` | `not_owner` within 1.5 s; the history is served, and partial; `export` and `compare` fail |
| `steering_in_cut` | `cut,blackout` | Caps without areas, set by the commands; status reports the conflict |
| `changes_in_trouble` | `cut,kill,blackout` | A cut refuses every change; a zone's new home; a power cut just after a change |
| `long_cut` | `long_cut,kill` | Ten minutes; service through the crashes in the drain |
| `restart_in_cut` | `cut,region_crash` | Service, the crashed region's acks included |
| `power_cut_in_cut` | `cut,region_power_loss` | Service by the twin throughout, and the dormant region's reads. `across_cut` covers a dormant log's acks |
| `own_writes_after_restart_in_cut` | `cut,region_power_loss` | The region's own watermark passes its acks; `--latest-disks` |
| `ordinary_trouble` | `region_power_loss,blackout` | Every service within 15 s of the start, where `stuck` allows 90; a clean stop; an outage of over 30 s |
| `power_cuts_on_reused_segments` | `power_loss,region_power_loss,blackout` | A load at which segments are seen to be reused |
| `idle_power_cuts` | `blackout,wrong_clock_start` | Idle logs; no watermark that the twin had goes back |
| `one_node_down` | `kill,freeze` | Service, with no watermark 2 s old |
| `two_crash_one_returns`, `two_return_after_blackout`, `one_log_waits` | `kill`; `region_power_loss` | A node that stays down, and what is served meanwhile |
| `trimmed_past_a_node` | `long_outage,empty_disk,region_power_loss` | Service; a disk that is lost in the power cut |
| `lost_node` | `long_outage,remove_node` | The runbook's steps |
| `stream_trails` | `freeze` | `stream_went_back`: a stream's epoch is held to the reads before it |
| `cap_frozen_holder`, `cap_frozen_long_lease`, `frozen_in_cap_and_handover` | `freeze,zone_move` | No rule, as `cap_broken` is the same. But the cap or the handover is timed to the freeze, one lease is 8 s, and some holders wake alone |
| `cap_in_failover` | `kill,freeze,old_disk,empty_disk`, with `--passive` | Service; the victim is a publisher, and the cap falls in its failover |
| `several_at_once` | `old_disk,freeze,empty_disk,cut,kill,region_power_loss,blackout`, with `--passive` | No rule. A standby that dies as it wakes, and a power cut in a drain |
| `partition`, `partitions`, `each_link_down` | `partition` | Service, and in the first two freshness |
| `slow_disk`, `every_disk_slow` | `slow_disk,slow_node` | Syncs of 30 s; every disk at once; service in both |
| `one_disk_full` | `full_disk` | Service; a real file system that is nearly full |
| `etcd_down` | `full_etcd,damaged_etcd` | Service while every member is frozen; all of them lose their files |
| `clock_steps`, `skew_with_a_node_down` | `clock_jump,region_clock_jump,kill` | Service; steps on both sides of 2 s, where `chaos` steps an hour |
| `node_boots_wrong`, `two_boot_wrong`, `blackout_wrong`, `region_boots_wrong` | `wrong_clock_start` | Service by the twin; in the first two, nodes that run on meanwhile |
| `boots_ahead_in_cut` | `wrong_clock_cut` | A lead of ten minutes and the rebuild, where `chaos` waits out 40 s |
| `moves_past_faults` | `zone_move,kill,freeze,slow_disk,partition` | Service; each move ends within 15 s, while the fault lasts |
| `dead_region` | `takeover` | Service by the survivor; each command twice |
| `lost_region` | `region_loss` | Service; events that had not crossed; a rebuild that is interrupted, repeated or of the wrong region; an old disk |
| `abandon_under_load` | `abandon` | Service by the twin; events that had not crossed, and their resend |
| `witness_in_cut` | `cut,kill,kill_witness,kill_witness_late`, with `--witness` | Service, and that no zone moves, while a node is dead too |
| `frozen_region_wakes_to_reads` | `region_freeze,region_isolation`, with `--witness` | No rule. A region that is frozen and isolated at once |
| `rush_while_a_domain_is_lost` | `lost_domain` | The rush's load and gate; a domain of each region |
| `restart_under_overload` | `stampede` | The restarts, since no other fault may join a stampede; goodput |
| `shuffle`, `shuffle_override` | All | A takeover, a resume, an abandon or a rebuild among other faults |

### Scenarios with no such fault

| what `chaos` never does | scenarios |
|---|---|
| Gives a false word, or one that must be refused | `false_takeover`, `false_resume`, `abandon_at_isolated_node`, `abandon_by_api_at_isolated_node`, `old_disks_called_the_latest`, `old_disks_price_in_cut` |
| Restores a backup | `backup`, `backup_beside_twin`, `restore_elsewhere`, `stray_disk_after_restore`, `later_disk_in_restore`, `outage_past_age_limit`, `both_boot_ahead` |
| Brings back disks that were given up | `abandon_then_old_disk`, `stray_disk_after_rebuild`, `stray_disk_after_abandon`, `abandoned_nodes_return`, `abandoned_nodes_return_apart`, `two_running_logs`, `old_disks_after_rebuild`, `disks_from_before_twins_rebuild` |
| Abandons or rebuilds in any but its one way, or checks what these do in between | `two_stop_one_returns`, `abandon_in_both`, `rebuild_and_rescale`, `both_lose_prices`, `abandon_loses_cap`, `abandon_loses_move`, `export_after_abandon`, `answers_after_abandon`, `abandon_with_slow_clocks`, `blackout_then_abandon`, `ahead_alone`, `hand_back_with_nodes_down`, `damaged_everywhere` |
| Adds a fault to a takeover | `survivor_restarts`, `move_cut_takeover`, `home_with_a_log_down`, `witness_both_die`, `scans_after_survivor_restarts`, `survivor_on_latest_disks` |
| Starts without volumes, or at new addresses | `both_regions_without_volumes`, `empty_region_in_cut`, `twin_without_volumes_in_rebuild`, `empty_then_own_disks`, `new_addresses` |
| Fills a whole region's disks | `disks_nearly_full`, `disks_full`, `backlog_without_room`, `survivor_nearly_full` |
| Moves both regions' clocks, or any by small steps | `overnight_stop`, `long_outage`, `clock_creeps`, `both_restart_ahead`, `both_are_held`, `two_voters_one_wrong`, `step_back_while_idle`, `age_limit_edge`, `history_through_faults` |
| Cuts one node from the other region; times an ack against the fsyncs; lets prices expire | `one_node_loses_link`; `ack_is_durable`; `past_the_history` |
| Stops a node by SIGTERM, or upgrades | `rolling_restart`, `upgrade`, `upgrade_from_1`, `upgrade_when_busy` |
| Uses the connectors, Python, the API's limits or crowds of clients and cells | `identities`, `python_client`, `kafka`, `files_with_gaps`, `reservation_flood`, `writes_on_a_beat`, `many_surges`, `http_framings` |

The cheapest step toward folding is to give `chaos` the five checks of the first table, and to set its `Impaired` condition for a lone `kill`, `freeze`, `partition`, `slow_disk` or `full_disk`.

## That no verdict changed

| judge | compared | result |
|---|---|---|
| simulator | Seeds 1 to 30, before and after | The same traces and tallies. They used 12 of its 26 excuses; `price_jump` in 17 seeds, `lost_publication` in 6 and `declared_gap` in 4 |
| chaos | One record of a takeover, judged by both | The same report |
| test/outside | One record of a kill, a cut and a lost region, judged by both | The same verdict |
| test/promises | Not compared, since it keeps no record | The rules behind each name are those that its calls gave before |

Both records were made on three shared cores of a machine whose load was 170 to 370, and **both runs failed on time**: `chaos` with seed 2 had 86 `stale` and 9 `paused`, and test/outside had 22,759 late answers, with a multiplier missing for 75 s. Neither had a wrong answer, and neither was run again.
