# The check against the promises, from 1fe24956 to 233f835c

This is [the same check](promises.md) against [the same list](../../test/promises/PROMISES.md), after the third round of fixes, independently of those. Every node was its own process on one machine.
Fixes landed while it ran, so each result is of one of five commits, in this order: **A** 1fe24956, **B** 16cfcadb, **C** 16524354, **D** d00b708d, **E** 233f835c. Few scenarios ran at more than one, only eight at E, and **later commits were not checked**.

There was about one cluster to a core, and the cores were mostly 60 to 95% busy, at times 100%. The outside check had four to itself. The data was in memory, so no power was cut.
No run lost an event, counted one twice, or gave a wrong count or price, beyond what its scenario excuses.

## The runs

| run | result |
|---|---|
| `check.py` | Not all scenarios were run: those nearest to the fixes, and then some for each promise. The upgrades began at 03d6772. [The list](#the-scenarios) is below. |
| `drive.py`, seed 2050276961, at B | 0 safety, 0 timing |
| `drive.py --witness`, seed 972003534, at B | 0 safety, **4 timing** |
| `secured.py`, at D | Held. |
| `trials.py`, at D | All seven held. |
| `chaos --duration 40s`, seed 3597595981, at D | **15 stale answers**, on busy cores. None on idle ones, nor at cd4a5653 beside it. |
| The README's first steps, and the tutorial, at D | Every command worked, with another `--dir`. |

## What broke

The first three are new since cd4a5653, where the same scenarios held. Each is the cost of a fix, and was not among the known issues at A. All three are listed at D.

**Prices stop with 200 MiB free, while the twin is dead** (P47). In `survivor_nearly_full` west is taken over, and east's logs grow to 350 MiB. No cell of the cluster then had a price until west returned, at A and at D.
The recount after the drain was right. It is the rest that came with f4ad46a1: [LOAD-4](../bugs/LOAD-4-full-node-never-mends.md).

**A wrong step back of the clocks stops reads and prices** (P23). In `step_back_while_idle` the cluster has once been down for 30 s, no event comes, and the clocks go back by 25 s for 15 s. Both regions served nothing for 17 s at A, and for 11 s at B.
It broke too with no outage and one sender of late events (`:late`, at A), and in one region of a cut (`:cut`, at B). It came with e0cbc93d: [LOG-30](../bugs/LOG-30-a-wrong-step-back-that-looks-like-a-correction.md).

**A survivor that restarts refuses every scan** (P9, P65), also after a takeover, so its Kafka sink waits. After the twin's rebuild the scans were whole. At A and at D. It came with 6b784dfb: [LOG-27](../bugs/LOG-27-scans-wait-after-a-restart-in-a-cut.md). At E an operator can end the wait, and `survivor_on_latest_disks` held.

**Known before.** At D, `two_crash_one_returns` broke by [PROM-11](../bugs/PROM-11-two-crash-and-one-returns.md), and `own_writes_after_restart_in_cut` by [LOG-22](../bugs/LOG-22-own-watermark-after-a-restart-in-a-cut.md).

**Late answers on busy cores.** The load is the likely cause of each, and not a proven one.

- Four multipliers were 2.06 s old, 13 s into `greedy`, which filled the cores ([ROW-29](../bugs/ROW-29-start-of-a-flood.md)). cd4a5653 had the same.
- `long_cut` at B had no price for some cell for 6.0 s, at the heal and its crashes, on cores 95 to 99% busy. With a cut of 570 s, on cores 80% busy, C and cd4a5653 held side by side, with no gap of 3 s.
- `chaos` had answers 2.0 to 2.2 s old after a node was added, on cores 90% busy.

**Slower, with no promise broken.** Since cc6adc5a a partial listing of the history waits at both replicas in turn, and in a cut every listing is partial. It took 0.4 to 0.6 s where cd4a5653 took 0.15 to 0.3, and after a restart in the cut up to 3.1 s against 1.2.

**The scripts' own faults.** `history_through_faults` first gave each request 1 s, which nothing promises, and broke at cd4a5653 too; it now gives 4 s. `ahead_alone` first ran without its logs being trimmed, and those runs are not counted.
The case with a mapping repeated [its earlier mistake](promises-third.md) about fares, and all else in it was right.

## Where the documents give less than the list

At D, and with no line among the known issues:

- P23: if only two of a log's voters run, and it follows one that is over 2 s behind, its prices stand still. `two_voters_one_wrong` and `skew_with_a_node_down` did not provoke that.
- P43: what only a left-over replica held doesn't count, and stays in its `*.astray` files ([LOG-21](../bugs/LOG-21-left-over-override-waits-for-ever.md)).

## The scenarios

These held. The scripts of those with a star are not kept.

- **A:** `abandon_under_load`, `answers_after_abandon`, `backup:moved`, `blackout_then_abandon`, `both_are_held`, `calm_on_a_long_lease`\*, `clock_steps`, `each_link_down`, `every_disk_slow`, `every_disk_slow_witness`, `files_with_gaps`, `hand_back_with_nodes_down`, `long_link_witness`\*, `long_outage`, `long_outage:cut`, `moves_past_faults`, `old_disks_in_cut`\*, `old_disks_price_in_cut`, `one_log_waits`, `reservation_flood`, `restart_in_cut`, `rolling_restart_witness`, `skew_with_a_node_down`, `slow_override_in_cut`\*, `slow_override_in_cut_witness`\*, `two_voters_one_wrong`, `two_voters_one_wrong:5`, `upgrade_from_2`, `upgrade_half_way`, `upgrade_in_cut`.
- **B:** `age_limit_edge`, `backup`, `boots_ahead_in_cut`, `both_boot_ahead`, `clock_steps`, `history_through_faults`, `kafka`, `old_disks_price_in_cut:rebuilt`, `restore_from_2`, `rollback_in_cut`, `shuffle_override`, `shuffle_override_witness`, `stray_disk_after_restore`, `upgrade_after_abandon`, `upgrade_from_2_witness`, `upgrade_from_cd4a5653`\*, `upgrade_half_way:west`, `upgrade_in_cut`.
- **C:** `abandon_then_old_disk`, `ahead_alone5:abandoned`\*, `ahead_alone`, `blackout_then_abandon`, `both_lose_prices`, `files_with_gaps`, `home_with_a_log_down`, `long_cut:570`, `one_log_waits`, `shuffle`, `shuffle_override_witness`, `shuffle_witness`, `slow_override_in_cut_witness`\*, `stray_disk_after_restore`, `trimmed_past_a_node`, `two_return_after_blackout`.
- **D:** `abandon_at_isolated_node`, `abandon_by_api_at_isolated_node`, `abandon_in_both`, `abandon_loses_cap`, `ack_is_durable`, `answers_after_abandon`, `backlog_without_room`, `backup`, `backup_beside_twin`, `blackout_wrong`, `cap_frozen_long_lease`, `concert`, `cut_reads`, `damaged_everywhere:abandon`, `dead_region`, `disks_full`, `disks_nearly_full`, `etcd_down`, `export_after_abandon`, `false_takeover_witness`, `foreign_directories`\*, `go_client`\*, `history_through_faults`, `identities`, `kafka`, `lost_node`, `lost_region_witness`, `move_cut_takeover`, `moves_past_faults`, `old_disks_after_rebuild`, `old_disks_price_in_cut:rebuilt`, `one_disk_full`, `one_node_down_witness`, `partition_witness`, `python_client`, `region_boots_wrong`, `rescale_in_cut`, `rescale_with_caps`, `rescale_with_policies`, `restart_in_cut_witness`, `skew_with_a_node_down`, `slow_disk`, `steering_in_cut`, `stream_trails`, `survivor_restarts`, `scans_after_survivor_restarts`, `two_return_after_blackout`, `upgrade_in_cut`, `witness_both_die`, `witness_in_cut`.
- **E:** `abandon_under_load`, `blackout_then_abandon`, `false_takeover`, `old_disks_price_in_cut`, `restart_in_cut`, `slow_override_in_cut`\*, `survivor_on_latest_disks`, `two_voters_one_wrong`.

## Each promise

"Outside" is `drive.py`, at B. "Every" is the judge of every scenario, at A to E.

| promise | how it was checked | verdict |
|---|---|---|
| P1 | `ack_is_durable` | held at D, by slow fsyncs and not by a power cut |
| P2, P3 | outside; every; `ahead_alone`, `old_disks_after_rebuild` | held |
| P4 | outside; every; `identities`, `age_limit_edge` | held |
| P5 | outside; every | held |
| P6 | outside; every; `stream_trails` | held where it is judged: going back is excused around a false takeover, an abandon and a restore |
| P7 | every; `answers_after_abandon`, `boots_ahead_in_cut` | held, but for the excuses around an abandon |
| P8 | outside; `one_node_down_witness`, `rescale_with_caps`; `chaos` | **broken** at D by PROM-11, and on busy cores at B and D |
| P9 | `cut_reads`, `restart_in_cut_witness`, `two_return_after_blackout`, `history_through_faults` | events and reads held at D; **broken** for scans by LOG-27 |
| P10 | `cut_reads`; outside | held at D, but for a disk that is nearly full: see P47 |
| P11, P12 | `rescale_with_caps`, `rescale_in_cut`; outside | held at D |
| P13 | `concert` | held at D, at 49,985 events a second |
| P14 | `long_cut` | no double count; **paused** for 6 s on full cores at B, held at C |
| P15 | `cap_frozen_long_lease`, `one_node_down_witness` | held at D; backpressure not checked |
| P16, P17 | outside; every | held |
| P18, P19 | outside; `identities`; `rollback_in_cut` | held at D |
| P20 | `age_limit_edge`; `trials.py` | held at B and D |
| P21 | every; `identities` | held; with no room left not checked |
| P22 | outside; `own_writes_after_restart_in_cut` | **broken** at D by LOG-22 |
| P23 | `clock_steps`, `step_back_while_idle`, `long_outage`, `skew_with_a_node_down`, the starts with wrong clocks | counts and epochs held; service is **broken** by LOG-30 at A and B, and costs what LOG-5 says |
| P24 | outside | held at B |
| P25 | outside; `one_log_waits`, `two_return_after_blackout` | held at B and C |
| P26, P27 | outside; every | held |
| P28 | `one_node_down_witness`, `partition_witness`, `slow_disk`; `each_link_down`, `every_disk_slow` | held at D; the last two at A |
| P29 | every | held |
| P30, P31 | outside; the scenarios with caps; `cap_frozen_long_lease` | held at D; a machine that is paused with its clocks (PRICE-22) not checked |
| P32 | `steering_in_cut`, `abandon_loses_cap` | held at D |
| P33 | outside; `policy check` | held at B and D |
| P34 | every; `both_lose_prices`, `hand_back_with_nodes_down`, `old_disks_price_in_cut`, `history_through_faults` | held; cursors wait by LOG-27 |
| P35 | `export_after_abandon`, `cut_reads` | held at D; an expired span not checked |
| P36 | `move_cut_takeover`; `moves_past_faults`, `shuffle` | held at D |
| P37 | `survivor_restarts`, `restart_in_cut` | held at D and A |
| P38 | outside; `witness_both_die`; `home_with_a_log_down` | held at B, D and C |
| P39 | `witness_in_cut`, `restart_in_cut_witness` | held at D |
| P40 | `two_crash_one_returns`, `abandon_at_isolated_node` | held at D |
| P41 | `dead_region`, `false_takeover_witness` | held at D |
| P42 | `lost_region_witness`, `old_disks_after_rebuild` | held at D |
| P43 | `abandon_in_both`, `answers_after_abandon`; `shuffle_override` | held at D; the last at B, and with a witness at C |
| P44 | `compare` ends nearly every scenario; `trials.py` | held |
| P45 | `trials.py`; another cluster's directories | held at D, with the `--cluster` that `cluster up` gives |
| P46 | `lost_node`; `trimmed_past_a_node`, `ahead_alone` | held at D; the last two at C |
| P47 | `one_disk_full`, `disks_nearly_full`, `disks_full`, `backlog_without_room`, `survivor_nearly_full` | nothing lost; prices **broken** at D by LOAD-4 |
| P48 | `damaged_everywhere:abandon`; outside | held at D; the other two ways out not checked |
| P49 | scenarios must end healthy | held |
| P50, P51 | `backup`; `stray_disk_after_restore`; `restore_from_2` | held at D, C and B |
| P52 | `upgrade_in_cut`; `upgrade_from_2` with its way back, `rollback_in_cut`, `upgrade_half_way`, `upgrade_after_abandon` | the first held at D, the others at A or B; version 1 not checked |
| P53 | `steering_in_cut`, `rescale_in_cut`; outside | held at D |
| P54 | `etcd_down` | held at D |
| P55 | `slow_disk`; the metrics through a cut and a clash | held at D; the history's span not checked |
| P56 | outside's `greedy`; `reservation_flood` | only the flooder was refused, at B and A; others' prices were **late** in one run of two |
| P57, P58, P59 | `secured.py` | held at D; a token that runs out and a new authority not checked |
| P60 | `identities`, `secured.py` | held at D |
| P61, P62 | `python_client`; the Go client of 23a8112 | held at D; a later Go client not checked |
| P63 | `identities`, a mapping; `files_with_gaps` | held at D; the last at C. With the `send` of 03d6772 not checked |
| P64 | `kafka` | held at D |
| P65 | `kafka`; every | held at D with the twin in reach; the sink **waits** by LOG-27 |
| P66 | `chaos`, the README and the tutorial | held at D; `bench` not checked |

Few of the known issues have a scenario that aims at them. That a promise held here says nothing against the others.
