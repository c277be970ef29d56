# JUDGE-4: a paused leader dated prices and a takeover by what a silent twin had said before the pause

**How it showed.** In simulator seed 764. The east was lost, and a leader of the west was paused with its clocks for 8 s. Once it woke, a price was dated 8 s early, so `at_ms` gave it for a time at which clients had the one before (P34).
An operator's takeover took a term 8 s old too, which may be lower than one that the dead region took unheard.

**Cause.** A log doesn't follow its clocks past the twin's, and it carries the twin's last answer forward by its own uptime for up to 8 s. A pause stops that uptime. So the old answer held the log back against two right clocks,
after the 2 s for which a leap must stand, and prices and takeovers waited only for those 2 s.

**Fix.** They also wait while the log is held by a twin that last agreed with it and is now silent: see `timeHeldBack` in internal/log/shard. The hold itself stays, as clocks that jump ahead look the same.
At first one node of the twin that still answered ended the wait, though the old answers of two dead ones outvoted it. Now the twin counts as silent if half of its answers are old, and an agreement lapses after 8 s though another node goes on answering.
If that one's clock was 2.5 s slow, it objected, the wait ended, and prices were dated 8 s early again. So a log now takes no step of prices while its twin holds it over 2 s behind its own clocks, for whatever reason: see `timeInDoubt`.
An operator's takeover still took a term 6 s old there. While a log is held that far back, a takeover now waits 8 s more, until the old answers have lapsed. It waits no longer, since an objection can last for hours, and the order would be obeyed long after the command had failed.
So its term can still be as old as that one clock is slow, less those 8 s. That takes a wrong clock, and is [ROW-6](ROW-6-takeovers-with-wrong-clocks.md).

A witness's takeover doesn't wait, so its term can be as old as the pause was long. It is still above every term that the witness has heard of. Only an operator's mistaken takeover that nobody heard can have a higher one.

**Cost.** If the twin falls silent, and within 8 s most of a log's clocks step forward by over 2 s or its leader is paused with its clocks, prices stand still and a takeover waits for up to 8 s, not 2 s. With a witness, a dead region's zones were then priced after 5 to 9 s in the simulator, against under 4 s otherwise. No format changes.
While the twin objects to most of a log's clocks, a holder whose own clock is right no longer moves prices either. The log can't tell it from one that is as slow as the twin.

**A takeover of 16 s** was seen with a witness, two of the twin's nodes dead, then the third, and the survivor's clocks 4 s fast. Such runs in the simulator, timed from the third death:

| the survivor's clocks | now | at 03d6772 |
|---|---|---|
| right, or 200 ms fast | under 4 s | under 4 s with right ones |
| 4 s fast, and most of the twin's answers still agree | up to 8.7 s, which was up to 15 s after the first two deaths | under 4 s |
| 4 s fast, and the twin has objected | until they are put right, or 5 minutes | under 4 s |

The script didn't give exactly 16 s. That fits the second row, counted from the first deaths: 8 s until those agreements lapse, and 8 s for the last node's answer.
No promise breaks. The 10 s assume clocks within 250 ms, and such a region prices its own zones no more than its twin's. It is the cost of [LOG-5](LOG-5-clocks-ahead-at-start.md)'s fix, as 03d6772 followed any clocks into the future.
[The guide](../../docs/guides/witness.md#what-it-costs) now says so.

**Tests.** `TestNoPriceIsDatedByATwinsTimeFromBeforeTheLeaderWasPaused`, `TestNoPriceIsDatedByDeadNodesTimeFromBeforeTheLeaderWasPaused`, `TestNoPriceIsDatedByALogThatItsTwinHoldsBack`, `TestATakeoverIsObeyedAfterTheLeaderWasPaused`, `TestATakeoverIsObeyedByALogThatItsTwinHoldsBack` and `TestASurvivorWithFastClocksTakesOverOnceTheyAreRight` in internal/harness/sim.
