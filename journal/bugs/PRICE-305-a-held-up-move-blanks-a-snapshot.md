# PRICE-305: A move that a cut held up blanked a snapshot of other zones

**Found by** a check of confirmed streams on real nodes. It came with that fix, and 263c8dce doesn't have it. The stream gave no line for over 12 s.

**Cause.** One row of a zone that had changed hands outdated its range's whole snapshot, which was taken again and again. The time that this took didn't count toward giving the twin up.

**Fix.** That time counts. Once the zone's new owner is given up, only that zone's rows are withheld, as the twin's are. The stream says so, and ends at the heal.

**Cost.** None was recorded.

**Test.** `TestAMoveThatACutHoldsUpHidesNoOtherZoneFromASnapshot` in internal/gateway.
