# JUDGE-1: `at_ms` gives an earlier price than clients had, if a holder's clock was seconds ahead

**Open.** Found when the simulator's seeds began to judge `at_ms`: 3 of 400 showed it.

**How it shows.** A holder's clock is 1.5 s ahead. Clients are given 1.4, and the history later says that 1.0 was in force then, in an answer that isn't partial (P34). The live prices and their order are right.
A running node filters such a jump, so on real nodes it takes a clock that gets past the filter. It has been seen only in the simulator.

**Cause.** A publication is dated by its holder's clock, and the history goes by that date. A holder stands down only if its clock is 2 s past the log. Until [PRICE-19](PRICE-19-price-of-windows-that-are-over.md) that was a lease and `timing.Ahead`.
If most of a region's clocks are wrong, the log's time may follow them, and dates are then off by any amount, either way. One slow clock may be enough: in one seed of 1,500 more, a step was dated 3 s before clients last had the one before, just after its holder had been paused with its clocks.

**Ideas, neither of which has been tried.** Allow a clock less of a lead still; every holder would then stand down under a log whose own clocks are a little slow.
Or have `at_ms` go by the commit time where that is the earlier; an answer's `published_ms` could then be after `at_ms`, and the segments on disk are indexed by date.

**The simulator** allows a date that much ahead for as long as one clock was wrong and a second ahead from then on, as a price that keeps moving stays so, an early date throughout a run in which any clock is ever wrong, even before that, and any date once several of a region have been.

**Shown by** `TestThePastPriceIsWhatClientsHadThoughTheHoldersClockWasAhead` in internal/harness/sim.
