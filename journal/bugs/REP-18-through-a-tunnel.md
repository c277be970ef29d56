# REP-18: Commands failed through a port forward

**Fixed.** Found at 49e901c7.

**How it showed.** `cap set` failed, and `status` called both regions unavailable and pointed to a takeover.

**Cause.** The commands and both clients dropped the address that worked for the advertised ones.

**Fix.** They keep it, and any node serves either region under `/regions/NAME`. See [one-address.md](../one-address.md).

**Cost.** A hop, and a round trip of the link for the other region.

**Shown by** `TestEveryCommandWorksThroughOneAddress`, `TestAnEmptyRegionIsRebuiltThroughOneAddressInItsTwin`, `TestACallThatIsPassedToTheOtherRegionNeedsItsScope` and `TestALostTunnelIsNoLostRegion`.
