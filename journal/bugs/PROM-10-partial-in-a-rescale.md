# PROM-10: Policies that smoothed made multipliers partial in a rescale

The same as [PRICE-7](PRICE-7-smoothing-makes-prices-partial.md), and fixed with it.

Smoothing still takes part of the 2 s. In [the check at 814baf6](../runs/promises.md), multipliers in a rescale were at most 1.56 s old on quiet cores, where windows were 0.49 s.
On cores that were 98% busy they were up to 2.9 s old, and so partial, where windows were up to 2.3 s. What is left of the difference has not been traced.
