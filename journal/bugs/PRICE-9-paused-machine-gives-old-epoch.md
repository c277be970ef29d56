# PRICE-9: A paused machine gave an old epoch

**How it showed.** A hypervisor paused a holder for longer than its lease, and neither of its clocks moved meanwhile. It then answered under its old epoch, after another node had given a newer one. Seed 47496 at 03d6772.
A whole region that was paused beside a witness did the same after its twin had taken over.

**Cause.** A read was fenced by clocks alone, both for a range's lease and for a region's support.

**Fix.** A gateway takes an answer under the lock as before, and gives it out only if a question that left after the read began finds the epoch still current. No clock is read for that, and nothing is fsynced.

- The log's leader calls the roll of its voters, and answers with the node's terms and the zone table.
- A region that was paused as a whole would agree with itself. So unless the log is exempt from takeovers, its leader also asks the twin and the witness which zones the twin has, and goes by the first to answer.
  The twin calls its own roll first, and the witness answers only on a settled record. These are the two that give support, so whatever left a region its support leaves it its reads.
- Readers share questions, and a later answer does for one that was lost. An answer that has waited for an election is taken afresh.

The leases stay as they were: they fence the holder's steps, and say whom to ask. All this starts with cluster version 3.

**Cost.** At each node of an idle cluster on a busy machine, with 80 ms to the twin and to the witness, the median read took:

| | before | now | now, with a witness |
|---|---|---|---|
| in the owning region | 0.4 to 0.6 ms | 0.8 to 0.9 ms | 83 ms |
| in the other | 83 ms | 83 ms | 165 ms |

In one run each of `bench --scale 0.1` with no witness, on four cores of a busy machine, the p99 of reads went from 10 to 21 ms, where the target is 20, and the nodes' cores from 0.94 to 1.22.
`paused-owner`, with 3 million events a second for 15 s, gave no wrong answer.

With a witness a read misses the target of 20 ms, unless the witness is that near. No cheaper way exists: a region that has been paused sees nothing of it until a message comes from outside.
No price is given while a log has no leader, and the other cells of a request wait with it, for 250 ms or twice the last confirmation's time. Beside a witness of the earlier release, a cut or the twin's death holds up the region's own prices for 1.9 s. A region that loses the link and the witness together stops at once, and not after 3 s.
Two more pairs of runs gave the same rise in CPU. It comes of six messages for a read that overlaps with no other, since only waiters that overlap share a question.

**What the fix broke at first.**

- With the twin and the witness 300 ms away, the Go client's shared reads ran out of their patience of 250 ms, and `bench` had reads that were never answered. The patience now grows with the last confirmation's time.
- An answer aged by its wait, and turned partial though its holder's was not. One that is nearly partial is now taken again. Taking it again could also refuse a reader every time, if a step was due just then; the first answer now stands unless the wait has made it partial.
- A holder waited a whole second for a log with no leader. The relayed call that carried other clients' cells then timed out, and the other region took the silence for a cut and said `not_owner`. The holder now refuses sooner, and is asked again.
- With both 1 to 1.5 s away, a region stayed bound and gave no price at all. It now asks to be exempt after a period without an answer in 0.9 s.

**Tests.** `TestAPausedMachineGivesNoOldEpoch`, `TestAPausedRegionGivesNoOldEpoch`, `TestPricesAreConfirmedWhileTheWitnessAndTheLinkFailInTurn` and `TestPricesGoOnWhileTheTwinAndTheWitnessAreOverASecondAway` in internal/harness/sim, with three planted bugs.
The parts have tests in `rollcall_test.go`, `inquiry_test.go` and the gateway's `confirm_test.go`.
One seed in five confirms its reads and may pause machines, and from the first pause on judges only confirmed reads. Otherwise the seeds judge every answer that a lease allows, as before, so a lease that is too long still shows.
For `chaos`, three bugs in leases are planted with the confirmation taken out, since it would hide them.
