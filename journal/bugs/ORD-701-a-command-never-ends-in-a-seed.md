# ORD-701: An operator's command never finishes

**Open.** Found by seed 41005754 of the simulator, at 83e9d0eb. It fails at 939bdf73 too.

The run ends stuck. The cause is not traced.

**Test.** `TestStormsThatOnceFailed` is marked.
