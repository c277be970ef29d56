# ORD-1801: One region's restarts put a takeover off, or past the clock

**Fixed. Found by** a reading of the [waits that pacing brought](../restores-and-epochs.md#which-waits-are-needed), and shown in the simulator.

**How it showed.** With no witness, both regions restarted, and then the west alone. After one such restart a takeover took 46.5 s. After four it didn't wait, and old disks of both regions then took the term back by 118.

**Cause.** A floor that no zone follows doesn't wait for the clock, but it took a full stride, and takeovers count from it. Three of them led the clock by over 64 s, which passes for wrong clocks and ends the pacing.

**Fix.** Such a floor only orders lives, since the lost entries hold no zone term. Near the clock it rises by one.

**Cost.** None is known.

**Test.** Both cases of `TestRestartsOfOneRegionPutNoTakeoverOffOrPastTheClock` fail without the fix.
