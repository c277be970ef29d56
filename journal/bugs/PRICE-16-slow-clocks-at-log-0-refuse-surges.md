# PRICE-16: Slow clocks at log shard 0 cost the whole region its surges

**Open.** It came with the fix of [PRICE-2](PRICE-2-price-above-an-unheard-cap.md), which was the worse bug.

**How it shows.** A region has more than three nodes. Two of shard 0's are 2 s slow, or one is slow and another down. For as long as that lasts, a holder whose lease is in a log with the right time publishes nothing,
and refuses every price above 1.0. Before, they were partial, and a wrong clock is meant to cost no more. A running node ignores a jump of over 2 s, so it takes a smaller one, or a drift.

**Cause.** `Publisher.mayLackACap` dates word of the caps by its commit time, and can't tell a log whose time is slow from a replica that is behind.

**Tried.** Nothing in code. An answer from the leader could be dated by when it was asked for, but a deposed leader that wakes would then vouch for caps that it never saw.

**To try.** Ask the leader for proof that it still leads, as a petition does, while the commit time seems old.

**Shown by** `TestSlowClocksAtOneLogCostASurgeOnlyItsFreshness` in internal/harness/sim.
