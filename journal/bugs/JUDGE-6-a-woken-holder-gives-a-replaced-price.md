# JUDGE-6: a holder that woke from a pause gave a price that its own step had replaced

**How it showed.** In simulator seed 7116934. One voter was away, so nobody replaced the leader, which also held the range, while it was paused with its clocks for 8 s.
It had committed a step 90 ms before that step's date. On waking it gave the price before, which the history has as replaced 8 s earlier (P34). The read's `as_of_ms` and the order of versions were right.

**Cause.** An outgoing price ends by the log's time in the read's confirmation. That time stood still with the leader. The other voter's clock showed the pause, and no confirmation asked for it.

**The same kind.** A script that begins the pause at each stage of a step found two more cases.

- The step is drafted after the waking, and accepted before the leader has heard another clock. It is dated before the reads that came just earlier.
- The holder is a follower, and is paused within its lease with a step in flight. The log's time is right, but only a committed step set a limit on that.

**Fix.**

- A voter whose clock is over 500 ms past its last entry backs no quorum read, so the read goes to the leader.
- The answers to a ReadIndex update the leader's readings of the clocks. So the leader knows of the dissent before it confirms anything, and accepts no step from then on ([JUDGE-1](JUDGE-1-dated-ahead-by-a-wrong-clock.md)).
- Until two clocks support the log, its confirmations say `time_in_doubt`. Such a one allows a price only if no committed step is about to replace it, and the holder has applied every step that was accepted.
- A step in flight sets a limit too: `DraftUntil`. An area's survey has the same terms.

**Options not taken.** To hold each read to the latest voter's clock would let one fast clock delay the reads of every moving cell for as long as it is wrong, and misses the step that is drafted later.
To confirm nothing while the time is in doubt would refuse all of a log's prices, for as long as two voters differ in a cut.

**Cost.** When the doubt begins, a moving cell's read waits for one step's date. While it lasts, each round of reads costs a ReadIndex. A voter with a fast clock is passed over in quorum reads. Neither cost was timed.

**What it doesn't cover.** If a majority is paused, the clocks that confirm the read are all wrong alike, which is an assumption in docs/guarantees.md.
A woken node still judges `partial` by its own clock, as it does in [the case of two voters](JUDGE-1-dated-ahead-by-a-wrong-clock.md).

**Test.** `TestAWokenHolderGivesNoPriceThatAStepHasReplaced` in internal/harness/sim. Without the fix, 5 of its 16 runs fail.
