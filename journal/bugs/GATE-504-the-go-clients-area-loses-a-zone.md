# GATE-504: The Go client's area read drops a zone that each region refuses

**Fixed.** Found by a test of the clients on real processes.

**How it showed.** A cut held up a `zone move`, and the zone's cells were neither listed nor refused.

**Cause.** As in [GATE-503](GATE-503-an-area-loses-a-zone.md), the client dropped a refusal once the region that it named had answered.

**Fix.** It keeps a refusal that shares a zone with the other region's.

**Cost.** 64 bytes for each refused parent, which names its zones. Against nodes of version 4, such a read keeps all its refusals.

**Test.** `TestARefusalIsDroppedOnlyIfTheOtherRegionHasAllItsZones`.
