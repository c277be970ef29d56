# REC-51: A node that was paused with both clocks calls old windows whole

**Fixed in the client libraries.** A review of the assumptions found it.

**How it shows.** In the simulator, a machine is suspended for 5 s, and neither of its clocks sees that. Until it hears another node, it gives windows that are 5.5 s old, and not `partial`. Their watermarks are true.

**Cause.** `partial` compares a watermark with the node's own time, and nothing on that machine differs from a run with no pause.

**Why the nodes can't mend it.** Only a round trip that begins after the read can tell, as for a price. That would put one in every read of a window, and make those reads wait whenever a log elects a leader.

**The attempt** is [a patch](../patches/REC-51-ask-another-clock.patch), which needs `make proto`. Each read of windows asks log 0's other nodes for their time, in shared calls that need no leader, and is `partial` by the earliest answer, or if there is none.
At first it took the first answer, so one fast clock made other nodes' reads partial. It adds a field to `PingResponse`, and nothing stored.
It mends the bug in a test of the gateway, but fails `TestACutAloneSendsNoReadToAnotherNode`, which forbids just such a call. `TestASubscriberStaysForAsLongAsItReads` failed once with the first version, for a reason not found.
It doesn't help a region of one node, or one that was paused as a whole.

Its cost was measured by `twinsurge bench --scale 0.02 --fill 0s --settle 3s --duration 20s --seed 7`, twice each way in turn, on a machine with far more work than cores:

| build | server cores | single read p99, ms | read of many cells p99, ms |
|---|---|---|---|
| without | 1.05, 1.18 | 31, 48 | 22, 31 |
| with | 1.55, 1.42 | 46, 97 | 122, 272 |

So every cluster would pay, and each read would wait for another node's CPU, for a case in which the clocks are not within the 250 ms that `partial` has always assumed.

**The fix.** Only the reader's clock saw the pause. So both libraries mark an answer partial if its watermark is over 2.25 s old by their own clock: the promised 2 s, and the 250 ms by which clocks may differ. That costs no call.
A plain caller compares `watermark_ms` with its own clock, or gives `min_watermark_ms`. The cost: a client whose clock is seconds ahead sees every answer as partial.

**Tests.** `TestOldWindowsArePartialEvenIfTheirNodeCallsThemWhole` in client, Python's `CautionTest`, and `TestANodeThatWasPausedWithBothClocksGivesItsTrueWatermark` in internal/harness/sim.
