# GATE-2053: A moved zone's stream hides a cut

**Fixed.** Found by a check of the fixes at 86192627, on real processes. 503877a2 has it too.

**How it showed.** A plain stream gave no `unconfirmed_region`, while the owner's price rose to 5.0.

**Cause.** Streams took a zone's owner from `zonesHint`, which only warrants and reads of areas refreshed. A quiet zone needs no warrant.

**Fix.** Every report of a holder refreshes the hint, and a plain stream's check for a cut asks a holder of its own region too. A stream with a snapshot also goes by the claims that it has read, since a node without a log asks no holder.

**Not taken.** The twin's reports alone would leave out a stream that opens in the cut.

**Cost.** One more call a second within the region, for each plain stream. One that opens in a cut learns of the move only once range 0 has a holder there.

**Test.** `TestInACutAStreamOfAQuietZoneNamesTheRegionThatItWasMovedTo`, which fails without the fix. The script that found the bug passes, with notices on all four streams.
