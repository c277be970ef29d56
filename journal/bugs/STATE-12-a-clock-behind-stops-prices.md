# STATE-12: A clock that was behind stopped prices, and status didn't name it

**Fixed.** The fix of [LOG-5](LOG-5-clocks-ahead-at-start.md) caused it, and no release had it.

**How it showed.** In the simulator, with one node of three dead and another's clock an hour behind, cells had no price for as long as that lasted. In a cut the region refused events too.
At 03d6772 the same script kept its prices, though commit time stood still. And status could say healthy while a node served no ranges, or published nothing, because of its clock.

**Cause.** Both a log and a range took one clock's word that the log had run ahead. The log went by the lower of two voters' clocks, and a range by its own node's. Status looked only at the logs' verdict.

**Fix.**

- It takes most of the voters' clocks to call a log ahead. If one of two is over 3 s behind the log, it commits by the other, unless that leaps by over 5 s.
- A log that is contradicted all but stands still. So a node serves its ranges from a log that has kept pace with its monotonic clock for 5 s, whatever its time of day. See `state/replica/pace.go`.
- Status is degraded by a node whose clock is over 3 s behind the logs or 5 s ahead, and names it. One that is behind fails `/readyz` with that reason, as its own readers would get the past as the present.

**Cost.** Against 03d6772, a node that is behind serves no ranges for the first 5 s, nor while a log stalls and for 5 s after; the other replica covers, if it is up. It is not ready until its clock is right.
A region whose logs stand still because most of its clocks are behind still serves nothing at those nodes.
A log that ran ahead in a cut, and has one wrong clock and one right one left, goes on by the wrong one until it hears a third or its twin.

**Tests.** `TestPricesGoOnWithOneNodeDeadAndAnotherBehind` and `TestALogFollowsNoLeapOfOneClockWhileTheOtherIsBehind` in the simulator, and `TestProblems` in cluster/health.
In state/replica, `TestAWrongClockOnlyDelaysServing` is again as at 03d6772, and `TestALogThatStandsStillAheadOfTheClockIsNotServed` has the other half.
