# JUDGE-1: `at_ms` gives an earlier price than clients had, if a holder's clock was seconds ahead

**Open.** Found when the simulator's seeds began to judge `at_ms`: 3 of 400 showed it.

**How it shows.** A holder's clock is 1.5 s ahead. Clients are given 1.4, and the history later says that 1.0 was in force then, in an answer that isn't partial (P34). The live prices and their order are right.
A running node filters such a jump, so on real nodes it takes a clock that gets past the filter. It has been seen only in the simulator.

**Cause.** A publication is dated by its holder's clock, and the history goes by that date. A holder stands down only if its clock is 2 s past the log. Until [PRICE-19](PRICE-19-price-of-windows-that-are-over.md) that was a lease and `timing.Ahead`.
If most of a region's clocks are wrong, the log's time may follow them, and dates are then off by any amount, either way. One slow clock may be enough: in one seed of 1,500 more, a step was dated 3 s before clients last had the one before, just after its holder had been paused with its clocks.

**Tried, and not yet merged.** [The patch](JUDGE-1-dated-ahead-by-a-wrong-clock.patch) fixes the case of one wrong clock among three. A grant carries the voters' time of day, and is timed from when it was asked for.
A holder whose clock is outside what that allows dates its prices by the voters. Nobody stands down for it, so a slow leader stops no prices. The script fails without it, with a clock 1.5 s or 3 s ahead, and passes with it.
It also lifts the dates of a slow holder, which no script shows.
Apply it with `git apply -3`, delete it, and run `make generate`, as it leaves the generated code out. Nobody has tried to break it, and it has not run on real processes. With the patches of JUDGE-1, JUDGE-2 and ROW-25 together, 900 seeds passed, and all but one of the simulator's tests (see JUDGE-2).

**What it leaves.** Wrong clocks on half of a log's voters, for which it has a new script that still fails, and a holder that is paused with its clocks. The simulator's allowances are not tightened.
The twin's clocks could outvote a region's while the link is up, but `clockSlack` lets 2 s pass. To have `at_ms` go by the commit time would not help there, as that follows the same clocks.

**The simulator** allows a date that much ahead for as long as one clock was wrong and a second ahead from then on, as a price that keeps moving stays so, an early date throughout a run in which any clock is ever wrong, even before that, and any date once several of a region have been.

**Shown by** `TestThePastPriceIsWhatClientsHadThoughTheHoldersClockWasAhead` in internal/harness/sim.
