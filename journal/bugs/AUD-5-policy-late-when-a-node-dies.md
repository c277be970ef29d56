# AUD-5: When a node died, a policy that smoothed was not obeyed within 2 s

The same as [PRICE-3](PRICE-3-lowered-max-waits-for-smoothing.md), and fixed with it. The rest of such a policy now has a [head start](PRICE-7-smoothing-makes-prices-partial.md) that covers a failover.
