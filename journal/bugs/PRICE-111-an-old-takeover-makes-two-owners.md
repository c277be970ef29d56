# PRICE-111: A late copy of a takeover gave a zone two owners

**Found** by a test of prices on real processes, at 263c8dce.

**How it showed.** A paused node woke in a cut, after the zones had been given back, and its region took them all again.

**Cause.** No log could tell the copy in that node's socket from a new order.

**Fix.** [Its guard](../guards.md) names the log's life and top term, and expires. See [OP-107](OP-107-a-paused-node-repeats-a-takeover.md) for the rest of that change, and its cost.

**Test.** `TestATakeoverIsNotRepeatedOnceTheTwinHasItsZonesBack`.
