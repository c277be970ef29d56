# REC-51: A node that was paused with both clocks calls old windows whole

**Open.** A review of the assumptions found it.

**How it shows.** In the simulator, a machine is suspended for 5 s, and neither of its clocks sees that. Until it hears another node, it gives windows that are 5.5 s old, and not `partial`. Their watermarks are true.

**Cause.** `partial` compares a watermark with the node's own time, and nothing on that machine differs from a run with no pause.

**Why it stays.** Only a round trip that begins after the read can tell, as for a price. That would put one in every read of a window, and make those reads wait whenever a log elects a leader.

**The attempt** is [a patch](../patches/REC-51-ask-another-clock.patch), which needs `make proto`. Each read of windows asks log 0's other nodes for their time, in shared calls that need no leader, and is `partial` by the first answer, or if there is none.
It failed the gateway's tests: `TestACutAloneSendsNoReadToAnotherNode` forbids just such a call, and `TestASubscriberStaysForAsLongAsItReads` failed too, for a reason not found. Its cost was not measured.
It would also let one fast clock make other nodes' reads partial, so it needs a majority's answer. It adds a field to `PingResponse`, and nothing stored.

**Test.** `TestANodeThatWasPausedWithBothClocksCallsNoOldWindowWhole` in internal/harness/sim.
