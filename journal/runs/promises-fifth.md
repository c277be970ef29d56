# The check against the promises, from b4bc52cf to bf6cc9df

This is [the same check](promises.md) against [the same list](../../test/promises/PROMISES.md), made twice after the fourth round of fixes, independently of those. Every node was its own process on one machine.
Fixes landed while it ran. The first check was of **A** b4bc52cf and **B** bbf73b67. The second was of **C** c706591b, **D** ffab2fa4, **E** f21ceeac, **F** f860c4f8 and **G** bf6cc9df. **Later commits were not checked.**

The cores were mostly 50 to 85% busy in the first check, and 75 to 100% in the second, where the outside check had four nearly to itself. The data was in memory, so no power was cut.
No run lost an event, counted one twice, or gave a wrong count or price, beyond what its scenario excuses.

| `drive.py` | safety | timing |
|---|---|---|
| `--witness`, seed 1847120747, at B | 0 | **61** |
| `--witness`, seed 1166049258, at C | 0 | 0 |
| `--witness`, seed 1778683116, at D | 0 | **108** |
| no witness, seed 663171054, at G | 0 | 0 |

## What broke

**Short counts while two logs run** (P7). `two_running_logs` holds only by its excuse for [LOG-35](../bugs/LOG-35-two-logs-before-they-meet.md): at E, 4,305 reads in 16 s lacked events, and at B surges passed a cap too.

**Prices stop when two voters' clocks part** (P23). In `skew_with_a_node_down` at G, with a node down and the other two clocks 3 s apart, east gave no price for 6.1 s. It is not new: of four more runs side by side, the one at 28737135 broke alike, and two at F and one at G held.
This looks like [JUDGE-1](../bugs/JUDGE-1-dated-ahead-by-a-wrong-clock.md), but the cause was not traced.

**A wrong step back of the clocks** (P23) stopped reads and prices for 13 s in `step_back_while_idle` at E: [LOG-30](../bugs/LOG-30-a-wrong-step-back-that-looks-like-a-correction.md).

**Late prices in a flood** (P8, P56). Every late answer of the outside check was in `greedy`, which filled the cores. Multipliers were 2.4 s old at B, and 2.0 s at D, 19 s into the flood: [ROW-29](../bugs/ROW-29-start-of-a-flood.md).

**Late prices in a rescale, on full cores** (P8, P11). `rescale_with_caps` at G had 58 partial multipliers. One `cluster add` took 44 s, and in it east went 6 s without a price, which is over P11's 5 s, though the judge reported only P8.
Four more clusters had just been started on its cores. On idle ones it held at G and at 28737135, so the load is the likely cause, and not a proven one.

**The first case of LOAD-3** (P47) failed at C, on cores that were full. The logs were trimmed, but with 540 MiB free its client was told that it had used up its share of the disk for checkpoints.
On less busy cores it passed at D, and at 28737135, which ended with 560 MiB free. So it still ends near that share, as in [LOAD-8](../bugs/LOAD-8-short-logs-take-twice-their-room.md). Why this run took more room was not found.

**The first case of PROM-14** (P50) failed at D, with no price for 11.9 s. Its script lacks the second `zone move` that [the fix](../bugs/PROM-14-backup-leaves-a-moved-zone.md) added to the guide. With that, `backup:moved` held at E.

**Found by the first check, and fixed since.** `two_return_after_blackout` broke P25 in two of five runs at B ([STATE-30](../bugs/STATE-30-two-return-and-a-third-of-the-ranges-wait.md)). It held in all five at D, E and G.
In `dropped_then_abandon@5` at A, `region abandon` failed without saying what it waited for (P49, [STATE-31](../bugs/STATE-31-abandon-says-only-deadline-exceeded.md)). At E it names the log.

**The scripts' own faults.** At A and B, `restart_in_cut@5` and `backup@5` stopped only three nodes of five, and `big_restarts@5` had a mistyped command. They failed, and their mended forms held.

## What held

`@N` means N nodes in a region. The scripts of the scenarios that [test/promises](../../test/promises/README.md) lacks are not kept. The scripts that first showed the bugs ran unedited, and so did `kafka:abandon`.

- **A:** `abandon_in_both`, `abandon_under_load`, `abandoned_nodes_return`, `big_restarts@6`, `blackout_then_abandon`, `cap_frozen_holder`, `dropped_then_abandon@5`, `each_link_down`, `history_through_faults`, `kafka`, `leaders_die`, `old_disks_price_in_cut`, `one_log_waits`, `one_node_down`, `one_node_loses_link`, `rescale_with_caps`, `restart_in_rescale@4`, `restart_in_rescale@5`, `survivor_restarts@6`, `upgrade_from_2`, `upgrade_half_way`, `upgrade_in_cut`, `whole_restart_in_cut@5`.
- **B:** The first cases of LOG-4 and PROM-2. `abandon_then_old_disk`, `abandon_with_slow_clocks`, `abandoned_nodes_return`, `answers_after_abandon`, `backup_beside_twin`, `boots_ahead_in_cut`, `concert`, `cut_reads`, `dead_region`, `disks_from_before_twins_rebuild`, `dropped_then_abandon@4`, `empty_then_own_disks`, `every_disk_slow`, `false_takeover_witness`, `history_through_faults`, `identities`, `later_disk_in_restore`, `lost_node`, `lost_region_witness`, `old_disks_after_rebuild`, `partitions`, `rescale_at_once`, `rescale_in_cut`, `restore_from_2`, `rollback_in_cut`, `secured`, `shuffle_override`, `steering_in_cut`, `stray_disk_after_abandon`, `stray_disk_after_rebuild`, `two_running_logs`, `two_running_logs:cut`, `upgrade_after_abandon`, `upgrade_with_leader_deaths`, `whole_backup@5`, `witness_both_die`.
- **C:** The first cases of LOAD-1, LOAD-2, LOG-1, LOG-2, LOG-3, LOG-4, LOG-5, LOG-8, LOG-9, OVER-1, PRICE-4, PRICE-13, PROM-1, PROM-2, PROM-3, PROM-5, PROM-6, PROM-7, SEC-1, SEC-2, STATE-1, STATE-2, STATE-3. `long_cut`.
- **D:** The first cases of PRICE-1, PRICE-2, PRICE-3, PRICE-15, PROM-4, PROM-8, PROM-9, PROM-13, STATE-4, STATE-5, STATE-6, STATE-7, STATE-8, STATE-10. `clock_steps`, `disks_full`, `kafka`, `kafka:abandon`, `two_return_after_blackout`, `upgrade_from_2`.
- **E:** `abandon_under_load`, `abandoned_nodes_return`, `ack_is_durable`, `age_limit_edge`, `backup:moved`, `damaged_everywhere:abandon`, `disks_nearly_full`, `dropped_then_abandon@5`, `etcd_down`, `files_with_gaps`, `one_disk_full`, `python_client`, `shuffle_override_witness`, `two_return_after_blackout`, `two_running_logs`.
- **F:** The first cases of PROM-2, PROM-6. `reservation_flood`.
- **G:** The first cases of LOG-3, LOG-4, LOG-9, PRICE-2, PROM-7, PROM-9, STATE-1, STATE-3. `abandon_at_isolated_node`, `abandon_loses_cap`, `backlog_without_room`, `blackout_then_abandon`, `cap_frozen_holder`, `cut_reads`, `dead_region`, `empty_then_own_disks`, `every_disk_slow`, `export_after_abandon`, `history_through_faults`, `identities`, `lost_region`, `move_cut_takeover`, `one_node_down`, `rescale_with_policies`, `restart_in_cut_witness`, `rolling_restart`, `secured`, `stream_trails`, `two_return_after_blackout`, `two_voters_one_wrong`, `upgrade_in_cut`, `witness_in_cut`.

**At G nothing else was checked:** not the outside check with a witness, a long cut, 50,000 events a second, a restore, a whole upgrade, Kafka, the clients or etcd.
At no commit were `trials.py`, `chaos`, `bench`, the Go client, the README or the tutorial checked here, nor the scenarios that are known to break by PROM-11, LOG-22, LOG-27 and LOAD-4.

## Each promise

"Outside" is `drive.py`, at B, C, D and G. "Every" is the judge of every scenario. A letter is the latest commit at which it was checked.

| promise | how it was checked | verdict |
|---|---|---|
| P1 | `ack_is_durable` | held at E, by slow fsyncs |
| P2, P3, P4, P5 | outside; every; the first cases | held at G |
| P6 | outside; every; `stream_trails` | held at G, but for the excuses around a false takeover, an abandon and a restore |
| P7 | outside; every | **broken** by LOG-35 at E; else held at G, but for the excuses around an abandon |
| P8 | outside; `one_node_down`, `rescale_with_caps` | **broken** in a flood at B and D, and on full cores at G; else held at G. PROM-11 not run |
| P9, P10 | outside; `cut_reads`, `two_return_after_blackout` | held at G, after P9 **broke** once at B. LOG-27 not run |
| P11, P12 | outside; `rescale_with_policies`, `rescale_with_caps` | held at G, but for one **pause** of 6 s on full cores |
| P13 | `concert` | held at B |
| P14 | `long_cut`, of 600 s | held at C |
| P15 | outside; `cap_frozen_holder` | held at G; backpressure not checked |
| P16, P17, P18, P19, P21, P24 | outside; every; `identities` | held at G |
| P20 | `age_limit_edge` | held at E |
| P22 | outside | held at G. LOG-22 not run |
| P23 | `clock_steps` at D; `step_back_while_idle`, `skew_with_a_node_down` | counts and epochs held; service **broken** at E and G |
| P25 | outside; `two_return_after_blackout` | **broken** at B; held at G |
| P26, P27, P29 | outside; every | held at G |
| P28 | `one_node_down`, `every_disk_slow` | held at G |
| P30, P31 | outside; `cap_frozen_holder` | held at G; P30 **broken** by LOG-35 at B |
| P32, P33 | outside; `abandon_loses_cap` | held at G; `policy check` not checked |
| P34 | outside; every | held at G |
| P35 | `cut_reads`, `export_after_abandon` | held at G; an expired span not checked |
| P36 | outside; `move_cut_takeover` | held at G |
| P37, P39 | `restart_in_cut_witness`, `witness_in_cut` | held at G |
| P38 | outside with a witness | held at D |
| P40 | `blackout_then_abandon` | held at G |
| P41 | `move_cut_takeover`, `dead_region` | held at G |
| P42 | outside; `lost_region` | held at G |
| P43 | the first cases of LOG-3, LOG-4 and LOG-9; `shuffle_override_witness` | held at G; the last at E |
| P44 | `compare` ends nearly every scenario; STATE-4's first case | held at G; the last at D |
| P45 | the first cases of STATE-1 and STATE-3 | held at G, with `--cluster` |
| P46 | outside; `lost_node` | held at G; the last at B |
| P47 | `backlog_without_room`; `one_disk_full`, `disks_nearly_full`; `disks_full` | held at G, E and D; LOAD-3's first case **failed** at C. LOAD-4 not run |
| P48 | outside; `damaged_everywhere:abandon` | held at G and E; the other two ways out not checked |
| P49 | scenarios must end healthy | **broken** at A by STATE-31; held at G |
| P50 | PROM-7's first case; `backup:moved` | held at G and E; PROM-14's first case **fails** |
| P51 | PROM-2's first case; `restore_from_2` | held at F and B |
| P52 | `rolling_restart`; `upgrade_from_2`; `rollback_in_cut` | held at G, D and B; version 1 not checked |
| P53 | outside | held at G |
| P54 | `etcd_down` | held at E |
| P55 | every, for `/readyz`; PROM-13's first case | held at D; the metrics not checked |
| P56 | outside's `greedy`; `reservation_flood` | only the flooder was refused; others' prices were **late** at B and D |
| P57, P58, P59, P60 | `secured.py`, `identities` | held at G; a token that runs out and a new authority not checked |
| P61, P62 | `python_client` | held at E; the Go client not checked |
| P63 | `identities`; `files_with_gaps` | held at G and E; a mapping not checked |
| P64, P65 | `kafka`, `kafka:abandon` | held at D. LOG-27 not run |
| P66 | | not checked |

Few of the known issues have a scenario that aims at them. That a promise held here says nothing against the others.
