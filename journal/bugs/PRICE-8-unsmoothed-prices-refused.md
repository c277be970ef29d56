# PRICE-8: Unsmoothed moving prices were refused while their range waited for smoothing

**How it showed.** A policy smoothed some area while a range had no holder. A holder that started after it refused every moving price, for as long as that range was down.

**Cause.** Such a holder has no old rule for smoothed cells, and that marked its whole range as unchecked.

**Fix.** A read asks whether its own cell was priced at the last look. See [PRICE-7](PRICE-7-smoothing-makes-prices-partial.md), which has the cost too.

**Test.** `TestARangeThatIsDownHoldsBackOnlyItsSmoothedNeighbours` in the simulator, at a new holder.
