# PRICE-1901: A moved zone's price starts again from an old one

**Fixed.** Found by seed 286 of the simulator, at b66ecc81. The rule at fault is older: a change of timing gave the seed this story.

**How it showed.** A zone had moved from its home, the east, to the west, which published versions 15 to 17 in a cut. Both regions restarted, and the zone was moved home.
The east went on from version 14, though nobody had ordered a takeover.

**Cause.** After its admission the east claimed all the zones of its home, and named this one as an exception. The Board kept only the term for all of them.
So it took the west's steps, which crossed later under the old term, for overruled. The west's own next claim usually restates those prices, but here it handed the zone over first.

**Fix.** A Board keeps the earlier term of each zone that a claim spares, until a claim of that zone's own (`board/spared.go`). With that change, the seed passes at b66ecc81.

Not taken: making a handover wait for the owner's claim. That leaves the replicas at odds, and so does nothing for a takeover.

**Cost.** An optional field of the stored board, `spared`, which is absent unless a zone is in that state. An earlier checkpoint opens as before. A step looks in one more map for each zone.

**Tests.** `TestAClaimOnAllOfAHomeSparesTheStepsOfAZoneThatHasMoved` in internal/pricing/board, and the simulator's `TestAMovedZoneThatComesHomeJustAfterAnOutageKeepsItsPrice`. Both fail without the fix.
