# PRICE-110: `zone move` succeeds, and an earlier order then takes the zone away

- **Found by** the check of prices, on real processes.
- **Showed as** a zone that ended in the other region, or split, after 8 of 28 moves.
- **Cause.** The giver called a move done if it didn't have the zone, though a handover for a new home was about to bring it.
- **Fix.** A move is recorded in the catalog, and every log carries moves and homes out in that order. [The design](../moving-zones.md) has the options.
- **Cost.** A move takes one agreement between the regions more.
- **Test.** `TestTheLastOfAZonesMovesAndHomesWins` and `TestALateCopyOfAMoveUndoesNoLaterOne`.
