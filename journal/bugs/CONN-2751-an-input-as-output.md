# CONN-2751: `send` and `backtest` take an input as an output

**Open.** Found by a check of the clients and connectors.

**Cause.** Neither compares the files that it writes, such as `--dead-letters`, with those that it reads.

**Tried.** [A patch](../patches/README.md) refuses that. It has not had the whole of CI. Nor has the one beside it for CONN-2752, in which Python's streams raise `OverflowError` for a number beyond a float. That has no marked test.

**Test.** The one in internal/cli/known_inputs_test.go.
