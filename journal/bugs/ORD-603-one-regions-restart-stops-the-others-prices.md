# ORD-603: One region's restarts stopped the other's prices

- **Found by** the check of the [pacing of epochs](../restores-and-epochs.md), on real processes.
- **Shows as** 13 s without a price in the east, after three restarts of the west in the 100 s after a restore, with a witness.
- **Cause.** Each restart adds 40 terms, the clock pays for one a second, and a log whose terms are ahead mutes all its zones.
- **Fix.** Beside a twin that has run throughout, a dormant log asks for its floor only once the clock has passed that, with room for the next takeover by the witness's leave. It doesn't wait if no zone's term would follow the floor, or for over 64 s.
- **Cost.** The returning region stays dormant for that time, and senders use the other. A cluster that was never restored doesn't wait.
- **Test.** `TestRestartsOfOneRegionOfARestoredClusterStopNoPriceOfTheOther`.
