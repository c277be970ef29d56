# ORD-303: A move of all of a home's zones sends another zone the other way

- **Found by** the check of the fixes to orders, on real processes.
- **Showed as** a zone in the west, against its home and its last move. It had a new home, all of whose other zones had been moved away. The zone has one owner throughout.
- **Cause.** The founding home's term passes the zone's own, so `Rehome` takes it for swept along, and hands it to the owner of the rest of its new home.
- **Fix.** **Open.** Going by the zone's last move would also undo a takeover, which a table can't tell from this. Keeping the zone's term above the home's would change how old entries replay, so it needs a new field of `Change`.
- **Test.** `TestAMoveOfAFoundingHomeLeavesAMovedZoneWhereItIs`, marked.
