# CONN-2751: `send` and `backtest` take an input as an output

**Fixed.** Found by a check of the clients and connectors.

**Cause.** Neither compared the files that it writes, such as `--dead-letters`, with those that it reads. A file that had gained its own dead letters then counted again.

**Fix.** Both refuse an output that is an input, under any name. For CONN-2752, Python's streams pass a number beyond a float on to the node, which refuses it, in place of raising `OverflowError`.

**Test.** `TestNoCommandWritesToItsInput`, and the bad events in clients/python/test_cluster.py.
