# The judges' excuses, in one table

**The problem.** Four judges each decided by themselves when a fault excuses an answer: in over 200 places, with no names.
Nobody could say whether an excuse matched a documented assumption, or whether any run used it. Some had outlived the rule that they were written for.

**What was done.** Each judge has one function through which an excuse passes, under a name, and which counts it. [The table](../docs/reference/excuses.md) has 79:
23 of `chaos`, 26 of the simulator and its operator, 17 of test/outside and 13 of test/promises. No verdict was meant to change, so every excuse below is still as wide as it was.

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
| promises | `cap_late` | Both `shuffle` scenarios set the 2 s of promise 8 aside throughout, though it is promised in any fault. `chaos` and test/outside have no such excuse. |
| promises | `slow_disks_partial` | It excuses a `partial` flag that contradicts its own watermark. Slow disks may make an answer old, but not mislabel it. |
| chaos | `node_fails_in_rescale` | Any node may refuse everything for a whole rescale, and not only one that joins or leaves. test/outside times each node that stays. |

## Excuses that are wider than their assumption

| judge | excuse | how |
|---|---|---|
| promises | `price_jump` | The widest. It sets four rules aside for every cell of both regions, where the documents allow one jump at a change of owner. It is granted in 54 places, and in 23 of those until the scenario ends. The rule on `as_of_ms` is among the four, so `long_outage` doesn't judge it, even without a witness. |
| promises | `epoch_order` | `python_client` has it from its start, though its false takeover comes last. |
| promises | `clocks_partial`, `fall_under_caps` | Most last for the whole scenario. The second also excuses rises. |
| simulator | `epoch_order`, `in_force_unordered` | The documents say "until the regions meet". These last for the rest of the run, and the second covers its past too, and every cell. |
| simulator | `price_jump` | After a takeover the price may go on from anything. The other two judges that know of crossing require the last publication that crossed the link. |
| simulator | `lost_publication`, `in_force_before_loss` | They reach back to the start of the run, and not only to what was on the lost disks. What the twin was seen to hold is still owed in the history. |
| simulator | `regions_differ`, `reuse_after_loss`, `rebuild`, `order_refused` | `forfeited` and `overridden` are not cleared by a rebuild, so one abandon excuses these for good. |
| simulator | `undeclared_loss` | One log of the twin that merged nothing later excuses every log. The assumption is of each log by itself. |
| simulator | `never_recovers` | A twin that is only taking over, or being rebuilt, at that moment ends the run as if both regions had run ahead. |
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
