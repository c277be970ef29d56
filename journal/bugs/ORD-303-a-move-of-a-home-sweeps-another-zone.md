# ORD-303: A move of all of a home's zones sends another zone the other way

- **Found by** the check of the fixes to orders, on real processes.
- **Showed as** a zone in the west, against its home and its last move. It had a new home, all of whose other zones had been moved away. The zone has one owner throughout.
- **Cause.** The founding home's term passes the zone's own, so `Rehome` takes it for swept along, and hands it to the owner of the rest of its new home.
- **Fix.** A handover of a home raises such a zone above it, under its present owner. Old entries replay as before, since they lack `spares_moved`. Going by the zone's last move would also have undone a takeover.
- **Cost.** The zone gets a new epoch with that handover.
- **Test.** `TestAMoveOfAFoundingHomeLeavesAMovedZoneWhereItIs`.
