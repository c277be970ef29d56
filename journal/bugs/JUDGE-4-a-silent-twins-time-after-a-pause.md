# JUDGE-4: a paused leader dated prices and a takeover by what a silent twin had said before the pause

**How it showed.** In simulator seed 764. The east was lost, and a leader of the west was paused with its clocks for 8 s. Once it woke, a price was dated 8 s early, so `at_ms` gave it for a time at which clients had the one before (P34).
An operator's takeover took a term 8 s old too, which may be lower than one that the dead region took unheard.

**Cause.** A log doesn't follow its clocks past the twin's, and it carries the twin's last answer forward by its own uptime for up to 8 s. A pause stops that uptime. So the old answer held the log back against two right clocks,
after the 2 s for which a leap must stand, and prices and takeovers waited only for those 2 s.

**Fix.** They also wait while the log is held by a twin that last agreed with it and is now silent: see `timeHeldBack` in internal/log/shard. The hold itself stays, as clocks that jump ahead look the same.
At first one node of the twin that still answered ended the wait, though the old answers of two dead ones outvoted it. Now the twin counts as silent if half of its answers are old, and each agreement lapses by itself after 8 s.

A witness's takeover doesn't wait, so its term can be as old as the pause was long. It is still above every term that the witness has heard of. Only an operator's mistaken takeover that nobody heard can have a higher one.

**Cost.** If the twin falls silent, and within 8 s most of a log's clocks step forward by over 2 s or its leader is paused with its clocks, prices stand still and a takeover waits for up to 8 s, not 2 s. With a witness, a dead region's zones were then priced after 5 to 9 s in the simulator, against under 4 s otherwise. No format changes.

**Tests.** `TestNoPriceIsDatedByATwinsTimeFromBeforeTheLeaderWasPaused`, `TestNoPriceIsDatedByDeadNodesTimeFromBeforeTheLeaderWasPaused` and `TestNoTakeoverGoesByATwinsTimeFromBeforeTheLeaderWasPaused` in internal/harness/sim.
