# LOG-11: What a silent twin had once said held back a log whose clocks were right

The fix of [LOG-5](LOG-5-clocks-ahead-at-start.md) caused it, and no release had it.

**How it showed.** Simulator seed 846, at d570600. The east's machines were suspended for 8 s while the west was dead. The east then committed 8 s behind its clocks and published nothing, so its takeover did not end.
A monotonic clock that is slow did the same in a long cut.

**Cause.** A replica carried the twin's time forward by its own monotonic clock, for 5 minutes. When that clock stood still, an answer that had agreed turned into an objection that the twin had never made.

**Fix.** Only an objection counts for 5 minutes. An agreement counts for 8 s, until the next is overdue. An answer objects if it is behind the time at which it was *asked for*, which it repeats, so no delay or suspension on the way can make it one.

Two relatives were found by reading, and mended with it:

- A node whose machine was paused keeps its old time for a while, and told the twin that. A twin that had been restarted meanwhile would have refused events. It now tells the later of its own time and its machine's.
- Slow answers were passed over, so on a congested link every pair of replicas came to ask five times a second. They now ask once a second.

**Cost.** A third field in `Knock`. After a suspension, a log with a silent twin is still held back for up to 8 s.
From 8 s into a cut only the nodes' own filter keeps a log from following clocks that jump, for 10 minutes, and nothing from clocks that creep. The simulator has no such filter.

**Left as it is.** In 3 of 400 seeds with right clocks, a replica that woke from a long freeze said for under 2.5 s that a log was ahead, which also fails its `/readyz` if that log is its own.
That keeps traffic from one node that has just had a fault, ends by itself, and gives no wrong answer.

**A single machine that was suspended in a cut** was not ready for 10 minutes: to it, every clock had stepped. Each frame now has a bit for whether its sender goes by its machine's clock.
A node follows a step forward at once if its own machine has made it, every peer that it hears goes by that time, and no sender refutes it. If all machines step, none says so.
Two that are suspended together still wait, as a majority's word would let nodes that restart on wrong clocks carry the rest along. See `TestANodeThatAloneWasSuspendedInACutTakesItsPeersTimeAtOnce`.

**Tests.** `TestWhatASilentTwinOnceAgreedWithHoldsNoLogBack`, `TestANodeThatWasPausedTellsItsMachinesTime` and `TestAReplicaAsksSeldomOverALinkThatAnswersSlowly`.
