# PRICE-704: A price isn't in force at its last read

**Open.** Found by seed 1041002258 of the simulator, at 83e9d0eb. It fails at 939bdf73 too.

The history gives another publication for the time at which one was last read. The cause is not traced.

**Test.** `TestStormsThatOnceFailed` is marked.
