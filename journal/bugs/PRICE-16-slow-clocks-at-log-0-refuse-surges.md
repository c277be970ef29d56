# PRICE-16: Slow clocks at log shard 0 cost the whole region its surges

**How it showed.** A region has more than three nodes. Two of shard 0's were 2 s slow, or one was slow and another down. For as long as that lasted, a holder whose lease was in a log with the right time published nothing,
and refused every price above 1.0. A wrong clock is meant to cost only freshness.

**Cause.** The first fix of [PRICE-2](PRICE-2-price-above-an-unheard-cap.md) dated word of the caps by its commit time, and couldn't tell a log whose time is slow from a replica that is behind.

**Fix.** Word is as old as the question that it answers, and no two clocks are compared. PRICE-2's file has the rule and its cost.

**Test.** `TestSlowClocksAtOneLogCostASurgeOnlyItsFreshness` in internal/harness/sim.
