# The check against the promises, from 4fa86c8e to 4fc14052

This is [the same check](promises.md) against [the list](../../test/promises/PROMISES.md), which gains P70 to P74. It was made apart from the work on the product.
The commits are **A** 4fa86c8e, **B** 7975ac88, **C** d235ee4d and **D** 4fc14052. **Later commits were not checked, and at D only a little was.**

Every node was its own process on one busy machine, with its data in memory. Five clusters shared ten cores at C and D. At A and B the cores were full, so those runs say little about time.
No run lost an acknowledged event, counted one twice, gave a wrong window, or took an epoch back, beyond what its scenario excuses. One doubt about an area's read is left, below.

## What broke

**An area's read, by dates, under wrong clocks** (P70). `moves_past_faults+areas+plain_windows` at D had 112 cases of `area_lacks`, all while west's clocks were 1.5 s slow. That rule goes by the history's dates, which such clocks shift.
A second run of those faults judged 2,248 omissions by the order of reads, with no dates: none was wrong, though 13 were by dates. Those 13 were all of west's cells. **At least one of the 112 was of an east cell, and is unexplained.** The record was not kept. [It was followed up](../area-omissions.md), as was the next.

**The Python client's `read_area` took over 50 s** (P61), with a timeout of 20 s, in `many_surges` at D: 12,000 cells, just after their zones had moved. It ended after the scenario had set a cap of 1.0, and lacked 237 cells, which that cap can explain.
The likely cause is that it reads again, one at a time, each cell of which the client's mirror has seen a later epoch. That was not proved, and is not mended. The scenario now names such a read.

**Pauses on full cores.** None was traced.

| run | what | on more room |
|---|---|---|
| `rush_while_a_domain_is_lost` at C, 12 nodes and the load on 3 cores (P73, P74) | The loss cost under 4 s. After the return the cores filled, reads were shed until the load ended, and a cell had no multiplier for 14 s. The scenario passed, and now judges that pause too | On 6 cores the longest pause was 2.2 s |
| `drive.py --witness` at C, seed 1729178518, three clusters on 4 cores (P8, P11, P28) | No violation of safety, and 1,275 of time: a price was missing for 6.0 s in a rescale, and for 3.3 s with a node on an old disk. The rescale was in the same seconds as the row above, and other jobs were on its cores | A rescale and an old disk held at D, with no witness and another seed |
| `chaos --witness` at C, seed 2556938504, the same cores (P8) | 11 `stale`, of about 2.1 s, in calm | Not repeated |
| `moves_past_faults` at D, the same cores (P36) | No ack in west for 5.5 s, with one link down just after another node's disk had been slow | Not repeated |
| `restart_under_overload` at C, on 3 cores with its load (P74) | By HTTP, 8% of events were acknowledged in time under too many reads, and 39% under too many events, in the worst 10 s, which had restarts. Under reads it was below half before the first. The senders were short of CPU too. Both recovered by themselves | Not repeated |

**The scripts' own faults.** `many_surges` at B set a larger step than the judge allows, and `+plain_windows` at B expected `free_drivers`. Both were mended.

## What held

- **A:** About 100 good and bad requests for areas, circles, positions, snapshots and lists of multipliers, by hand. `writes_on_a_beat`, `frozen_in_cap_and_handover+areas+windows`.
- **B:** `abandon_under_load`, `backup`, `boots_ahead_in_cut`, `both_boot_ahead`, `dead_region`, `false_takeover`, `frozen_region_wakes_to_reads`, `history_through_faults`, `identities`, `lost_region`, `ordinary_trouble+windows+areas`, `partitions_witness+areas`, `rescale_in_cut+windows+areas`, `restart_in_cut_witness+areas+windows`, `upgrade:cut+windows`.
- **C:** `ack_is_durable`, `cap_frozen_long_lease+areas`, `cut_reads`, `frozen_in_cap_and_handover+areas+windows`, `frozen_in_cap_and_handover_witness+areas`, `frozen_region_wakes_to_reads`, `identities`, `one_node_down+areas`, `power_cuts_on_reused_segments`, `python_client`, `rescale_in_drain+windows`, `rescale_with_caps+areas`, and 45 s of `chaos`. The recounts of both overloads and both rushes.
- **D:** `concert+areas`, `upgrade+windows`, `drive.py --faults rescale,rollback`.

The upgrades were from 49e901c7. A build with four planted bugs broke `area_lacks`, `stream_gap`, `view_wrong`, `view_cap` and `window_wrong`, so the new rules can fail.
Its unconfirmed reads broke no order of epochs: SIGSTOP doesn't stop a process's clock, so the lease hides that bug. Only the simulator pauses a machine with its clocks.

## Each promise

A letter is the latest commit at which it was checked.

| promise | verdict |
|---|---|
| P1 | held at C, by slow fsyncs and modelled power cuts, at 100,000 events a second on reused segments |
| P2, P3, P4, P5, P6, P7 | held at D, but for the excuses around takeovers, an abandon and a restore |
| P8, P11, P28, P36 | **broken** on full cores, as above; else held at D, and P28 and P36 at C |
| P9, P10, P35 | held at C |
| P12, P13, P16, P17, P24 | held at D |
| P14 | held at C, for a cut of 40 s only |
| P15 | held at C; backpressure not checked |
| P18, P19, P21, P22, P25 | held at C, and under the gateway's beat at A |
| P23 | held at B |
| P26, P27, P29, P30, P31, P32, P34, P69 | held at D |
| P33 | held at D, in the outside check |
| P37, P39, P40, P41, P43, P50, P51, P68 | held at B |
| P38, P42, P46, P48, P67 | held at C, in the outside check; of P48 only one damaged replica |
| P44, P49 | held at D; of P44 only that equal regions are not said to differ |
| P52 | the upgrade held at D. A rolling restart was cut short, and has no verdict |
| P53 | `add` and `remove` held at D |
| P61, P62 | Python's held at C, but P61 **broke** for `read_area` at D |
| P70 | held at D with right clocks; **in doubt** with wrong ones |
| P71, P72 | held at D in Python, and at C in Go, by `chaos` |
| P73 | held at C on 6 cores, and **broke** on 3 |
| P74 | recovery held at C. Putting events first **broke**, by HTTP on full cores |

**Not checked:** P20, P45, P47, P54 to P60, P63 to P66, a cut of ten minutes, real power cuts, gRPC's area calls, and the Go client but as `bench` and `chaos` use it.
