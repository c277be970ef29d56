# REC-51: A node that was paused with both clocks calls old windows whole

**Open.** A review of the assumptions found it.

**How it shows.** In the simulator, a machine is suspended for 5 s, and neither of its clocks sees that. Until it hears another node, it gives windows that are 5.5 s old, and not `partial`. Their watermarks are true.

**Cause.** `partial` compares a watermark with the node's own time, and nothing on that machine differs from a run with no pause.

**Why it stays.** Only a round trip that begins after the read can tell, as for a price. That would put one in every read of a window, and make those reads wait whenever a log elects a leader. It was not built.

**Test.** `TestANodeThatWasPausedWithBothClocksCallsNoOldWindowWhole` in internal/harness/sim.
