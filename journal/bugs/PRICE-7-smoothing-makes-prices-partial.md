# PRICE-7: A policy that turned smoothing on made prices partial

**How it showed.** Multipliers were just over 2 s old in a removal, with fresh windows, soon after such a policy. With a range down, every moving price of the region grew old without limit, smoothed or not.

**Cause.** A newly smoothed cell can't obey until its neighbours have announced their targets, so its watermark may not reach the policy's commit time until then. That much is right. But:

1. It stood where the last tick had found it, some 0.3 s before that time.
2. The cell waited for every range, and not only its neighbours'.
3. It held back its range's one watermark for moving prices, in reads and in steps.
4. The announcements began only at the commit time, so they had 2 s less the ordinary lag. A lease that moved, or a new leader, took the rest.

**Fix.** No price is made in any other way, and the wait still ends on evidence alone.

1. A Book knows when the latest policies took over (`rule.Past`), so an old rule vouches right up to the next one's commit time.
2. A cell waits only for its neighbours' ranges.
3. A holder remembers the books of its last look, and a read asks those about its own cell. A step has a second watermark, for the quotes of the latest policy.
4. A policy that may smooth more cells is stored `timing.HeadStart`, 1.5 s, before its commit time, and answered at that time. With the 2 s, that leaves a failover and the announcements. Its version still goes by when it was stored.

| not chosen | why |
|---|---|
| Announce always | Smoothing must cost nothing where it isn't used |
| End the wait by a timer, or count an unheard neighbour as the cell itself | A price by another rule than the documented one. The timer [was tried](../smoothing.md#turning-it-on) |

The oldest price in a removal on slow disks, with smoothing coming and going, over 40 seeds of `TestSmoothingMakesNoPricePartialInARemoval`:

| | least | median | most | 2 s or more |
|---|---|---|---|---|
| Before | 1.39 s | 1.60 s | 2.12 s | 3 |
| After | 1.17 s | 1.36 s | 1.60 s | 0 |
| With policies that don't smooth, and so move no price | 0.75 s | 0.89 s | 1.22 s | 0 |

**What is left.** If a neighbour's range has no holder for over 3 s just as smoothing begins, the cell keeps its old rule and is partial: [PRICE-18](PRICE-18-smoothing-begins-beside-a-range-that-is-down.md).
With both of that range's replicas down, nothing can do better without announcing always: no node has the neighbour's windows.

**Cost.** Such a put takes 1.5 s longer. A step's body has two more fields, from cluster version 3; before that, streams and the history give the range's held watermark as they did.

**Tests**, in the simulator: `TestSmoothingBeginsThroughAFailoverWithNoPartialPrice`, `TestSmoothingElsewhereAgesNoPrice`, `TestARangeThatIsDownHoldsBackOnlyItsSmoothedNeighbours` and `TestACellBesideARangeThatIsDownKeepsItsRuleAndSaysSo`.
