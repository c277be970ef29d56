# JUDGE-1: `at_ms` gives another price than clients had, if clocks were wrong

**Fixed** for `as_of_ms`, which gives the price that a client had under any clocks: see [dates after commits](../dates-after-commits.md). That the true time of a read does so too is an assumption about clocks, proved below.

**How it showed.** A holder's clock is 1.5 s ahead. Clients are given 1.4, and the history later says that 1.0 was in force then, in an answer that isn't partial (P34). The live prices and their order are right.
It was found when the simulator's seeds began to judge `at_ms`, and has been seen only there.

**Causes, and their fixes.** The rule is now that a price is dated by its log's time, and made only while that is sure.

- A publication was dated by its holder's clock. That clock now counts only while it is within `timing.Skew` of what the grants allow, on both sides: see `Date` in internal/ownership/lease.
  At first that went by the last grant alone. A leader that has stalled finds old readings of its voters' clocks, and stamps a grant by those, so right clocks were overruled and prices dated up to a second early. A clock is now ahead only if the grants of a whole lease say so.
- A log believes a step forward only once it has stood for 2 s. A leader that started with a slow clock, or was paused with its clocks, takes the other voters' time for such a step, and prices were dated seconds early meanwhile. It now accepts no step of prices for that long.
- A log with two voters goes by the slower, and a holder with that clock dated prices as early. The log now accepts none while the other voter and the twin are both over 2 s ahead of it.
- A cell's dates only rise. So a price that kept moving stayed as far ahead as it had once been, and each new owner could add a tick, also with right clocks (seed 101615 at cd4a5653). A price now waits for a date that is up to a second ahead, unless it drops to a cap or a `max`.

A first patch put the time of half of the voters in each grant. The log's own time needs no new field, so it holds at any cluster version, and of two voters it sides with the slower. That is the lesser harm: an early date doesn't push the next ones along.

**Cost.** Prices stand still for 2 s when most of a log's clocks step forward by over a second, and one above a new cap is refused meanwhile. They also do while a log follows the slower of two voters by over 2 s, as they already did at holders with right clocks. And a leader whose clock is seconds behind leaves its successor to wait those 2 s. A handover may cost a tick more.
While a log's time trails right clocks, by under 2 s, dates trail with it. They are then those of the windows that the prices were made from.

**Why true time can't be promised.** A node sees only how clocks differ. Take a run in which two of a log's three voters are 1.5 s ahead, and another in which the true time is 1.5 s later: those two are right, and every other clock is behind.
Every reading and message is the same in both, so the dates are, and P34 wants them 1.5 s apart. To let the twin's clocks outvote most of the voters would only change which of such a pair is served wrongly, and a cut takes them away while P10 wants prices.
To stop pricing whenever any clocks differ would let one clock stop a region, against P23, and would not help where all are wrong alike.

**Two voters.** One may be 3 s slow or the other 3 s fast, and the log goes by the slower.
In seed 309499 the twin was dead, one voter was paused, and the leader woke from a pause with its clocks 3 s behind. In seed 323989 it woke 1.98 s behind, and a price made at 27.04 was dated 25.00. In both, the twin's last answers seemed to agree with the leader, being as old as its clock.
To doubt the log from half a second behind did not mend the second seed, for that reason.

One test has now replaced the three conditions above: see `log/shard/dissent.go`. While any voter's clock is over 250 ms ahead of the log, a step is accepted only if two clocks are within 500 ms of the log: two voters', or one and the twin's.
Only readings from after the dissent began count. That also covers a leader with right clocks that has stalled, and finds all its readings old.
It costs a second of still prices whenever a voter's clock jumps ahead. With two voters that differ, prices stand still for as long as the twin is silent or sides with the faster, and those that should move turn partial.

A holder that is paused with its clocks is one whose step is slow to arrive. The log postpones that step's date, or refuses it.

**One slow clock can also stop the other region's prices**, if only two of the twin's voters run. The slower of those is the twin's time. A leader bears that while it keeps the time that the twin last agreed with, which a pause with its clocks puts into the past.
Its log then trails right clocks, and no price moves until the slow one is put right or the third node is back. It is a cost of [LOG-5](LOG-5-clocks-ahead-at-start.md)'s fix.
To take the agreement of one of two would mend this case, and let one fast clock in the twin lead a log into the future, which doesn't heal. That has not been tried. The prices are partial meanwhile: `TestPricesArePartialWhileOneOfTheTwinsTwoClocksHoldsAPausedLogBack`.

**A paused or restarted leader now takes that time back** from its log's other replicas, if one of the twin's clocks agrees with its own (`log/shard/agreed.go`). It needs all of them, so it goes by no time that its successor would not.
That costs a field in `Knock`, and two knocks a second while the log is held back: `TestOneOfTheTwinsTwoClocksDoesNotHoldAPausedLeaderBack`.
The stop remains if one of its own replicas is down or was paused too. So does that of two voters which differ in a cut: to count other nodes' clocks, or the witness's, was not tried.

**The simulator** holds every read to its `as_of_ms`, whatever the clocks read. It holds a read to its true time within the seed's skew, or within 750 ms once any clock has been wrong; that was 3.5 s.
It leaves out the true time only while two or more of that region's clocks are wrong, and for 3 s after, and for dates that a log which then ran ahead has left in the future.

**Tests.** dates_test.go in internal/harness/sim, where `TestNoPriceIsDatedByAPausedLeaderThatHasOneOtherVoter` is the two seeds in short, and `TestAMovingPriceWaitsForItsDateButADropDoesNot` in internal/pricing/board.
