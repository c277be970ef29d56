# JUDGE-10: Late inputs of a price were called wrong

**How it showed.** `price_inputs` fired once in a stampede on starved cores, with seed 2857837882: a demand of 66 where the record allowed only 72. No answer was wrong.

**The trace**, of cell 899771000cfffff, in seconds after 15:43:

| Time | What |
|---|---|
| 45.739 | The commit time of a new rider's request in the west. That rider is the 6 between 66 and 72. |
| 46.165 to 48.219 | The west's shard 2 has no leader. The request's ack arrives at 47.945. |
| 48.250 | Version 15 is published: 1.0, from 66 and 63. The history lists it with a watermark of **44.544**, and as partial. |
| 49.555 | A read gives version 15, with a watermark of 48.963. |

A recount up to 44.544 gives 66, so the inputs lacked nothing that their watermark covers. The supply of 63 has a driver from after it, which a watermark allows.
A recount up to 48.963 gives 72 and 63, whose target is 10·102/93, or 1.0. So the read rightly found the price still right, and, as the API says, kept the publication's demand.

**Cause.** A read doesn't give a publication's own watermark. In calm the rule took it to be under 2 s old, and it was 3.7 s old. That breaks promise 4, as 460 reads of that run did, and is the known issue on nodes that are short of CPU.

**Fix.** Such a publication still fails the run. It is now named at the end, by the watermark in the history: `stale` if that was partial and the inputs are right for it, and `price_inputs` otherwise, also if no history lists it.
The record had 883 violations before, and has 883 now. `TestOldInputsAreLateOrWrongByTheirOwnWatermark` has both outcomes.
An excuse for stalls of the machine was rejected, as it would let more runs pass. [The five earlier cases](../area-omissions.md) left no record, and stay unexplained.

**Looked for again.** Two more runs of `chaos --faults stampede --duration 50s` on starved cores had no `price_inputs`. Seed 2857837882 passed, and seed 1301 broke only `spread`, with partial reads.
A field for the publication's own watermark was not added to reads. It would take room in every cell's quote and in checkpoints, and asking `at_ms` for a read's `as_of_ms` gives that watermark already.
