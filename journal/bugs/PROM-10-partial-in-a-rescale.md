# PROM-10: Policies that smoothed made multipliers partial in a rescale

The same as [PRICE-7](PRICE-7-smoothing-makes-prices-partial.md), and fixed with it.
