# GATE-503: Both libraries' area reads drop a zone that each region refuses

**Fixed.** Found by a test of the clients on real processes. GATE-504 is the Go client's case.

**How it shows.** A cut held up a `zone move`, so each region refused the zone as the other's. A cell at 5.0 was in neither list.

**Cause.** The libraries dropped a refusal once its owner had answered. Past 1,000 zones they couldn't do better: homes are hashed, so both regions refuse every parent.

**Fix.** A parent's refusal has a bit for each of its zones, and the libraries keep a refusal that shares a zone with the other region's. Keeping all that overlap would have left every wide read in a cut wholly refused.

**Cost.** 64 bytes for each parent. Against nodes of version 4, such a read keeps all its refusals.

**Test.** `TestARefusalIsDroppedOnlyIfTheOtherRegionHasAllItsZones`, `TestAParentsRefusalNamesItsZones`, and `RefusedTest` in clients/python/test_order.py.
