# AUD-4: Each smoothing policy took half of the slack of the 2 s promise

The same as [PRICE-7](PRICE-7-smoothing-makes-prices-partial.md), and fixed with it.
