# LOG-706: A total lacks an acknowledged event outside its gap

**Open.** Found by seed 261000113 of the simulator, at 83e9d0eb. It fails at 939bdf73 too.

A read in the west has 9 trips where 10 were acknowledged. The cause is not traced.

**Test.** `TestStormsThatOnceFailed` is marked.
