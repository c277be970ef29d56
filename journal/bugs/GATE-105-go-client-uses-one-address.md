# GATE-105: With one address for each region, the Go client uses only the first

**Fixed.** Found at 263c8dce, by a test of the gateway on real processes.

**How it shows.** Behind load balancers and in a cut, a Go client could neither send to west nor read its prices, though west's address answered.

**Cause.** Both regions' entrances were made of the one URL that had last given routes.

**Fix.** Every configured URL that no node advertises is an entrance to both regions, and probes order them. It costs a probe for each entrance that is cut off.

**Test.** `TestInACutEachRegionIsReachedThroughItsOwnAddress` in client.
