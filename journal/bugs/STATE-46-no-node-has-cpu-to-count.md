# STATE-46: Watermarks age while every node is short of CPU

**Open.** The answers say that they are partial.

**How it shows.** On machines that other work starves, watermarks have been several seconds old while the regions were connected. A node that is as far behind with the caps refuses any price above 1.0.

**Cause.** A lagging node's reads and prices go to its standbys. When all lag alike, no replica is fresher. In the simulator, stalls of 1.3 s in every 2 leave answers whole, and stalls of 1.7 s don't.

**Tried.** Nothing. No protocol can count without CPU, but promise 4 makes no exception for that.

**Shown by** `TestAMovingPriceStaysFreshThoughEveryNodeIsShortOfCPU` in internal/harness/sim.
