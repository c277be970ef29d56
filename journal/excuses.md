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

Each was added after a failure, and has been read again by one who didn't write it. Both failures were the judge's, and neither second followed from a promise.

| rule | what the documents give | the rule now |
|---|---|---|
| `watermark_fell`, in `idle_power_cuts` | A dormant log's watermark goes back to what the twin last confirmed. Each entry of the twin carries that | The floor is what the twin had given out before the commit time up to which this region had merged the twin's log. It was met to the millisecond |
| `signal_price` | A publication is committed before its date, and no other can be dated in the next 250 ms | A price may be off the target of inputs from before its date for those 250 ms. After that the history must show a next publication that was made within them |

`restart_under_overload` judged only the recovery, and so held at a goodput of 0.015. It now wants half of the benchmark's 0.85, which leaves a crash 5 s in 10, and no pause of acks or prices over 5 s.

Without their excuses, `every_disk_slow` had no wrong `partial`, and `shuffle` no late cap. **Both failed on time**, with passive standbys on four shared CPUs: a cell had no price for 5.3 s in the first, and the east gave no ack for 5.5 s in the second (seed 15887836).

## Which scenarios `chaos` could take over

test/promises has 111 scenarios. Each also checks what `chaos` doesn't: every batch is in a cell of its own, so a loss is named and can't hide behind a double count, and the history is scanned by cursor.
`chaos` would need both before any scenario could go with no loss at all. This is from reading the scenarios, and none has been removed.

| scenarios | the fault of `chaos` | what else `chaos` would need |
|---|---|---|
| `node_boots_wrong`, `two_boot_wrong`, `blackout_wrong`, `region_boots_wrong` | `wrong_clock_start` | Fixed offsets and nodes, in place of a draw, and their check of a fresh surge |
| `long_cut` | `long_cut`, with `kill` | A length of ten minutes |
| `one_node_down`, `slow_disk`, `partition`, `one_disk_full`, `clock_steps` | `kill`, `freeze`, `slow_disk`, `partition`, `full_disk`, `clock_jump` | To owe service during those faults, where it now grants `pause_in_fault`. Its `Impaired` condition does that for a lost domain |
| `dead_region`, `lost_region`, `ordinary_trouble`, `power_cut_in_cut` | `takeover`, `region_loss`, `blackout`, `region_power_loss` | The repeated and wrong commands, and the limit of 15 s for a return. Its `price_jump` is stricter than theirs |

The rest follow a guide's steps, give a false word, or lose what the twin lacks, and `chaos` does none of those.

## That no verdict changed

| judge | compared | result |
|---|---|---|
| simulator | Seeds 1 to 30, before and after | The same traces and tallies. They used 12 of its 26 excuses; `price_jump` in 17 seeds, `lost_publication` in 6 and `declared_gap` in 4 |
| chaos | One record of a takeover, judged by both | The same report |
| test/outside | One record of a kill, a cut and a lost region, judged by both | The same verdict |
| test/promises | Not compared, since it keeps no record | The rules behind each name are those that its calls gave before |

Both records were made on three shared cores of a machine whose load was 170 to 370, and **both runs failed on time**: `chaos` with seed 2 had 86 `stale` and 9 `paused`, and test/outside had 22,759 late answers, with a multiplier missing for 75 s. Neither had a wrong answer, and neither was run again.
