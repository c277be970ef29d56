# ROW-5: A lost region's watermarks don't cover later acks, if both regions' clocks were wrong

**Closed: each watermark names its life,** in `lives`, and a reader discards it when that changes. Nothing can make such a watermark true. Row 5 of [the older failures](recorded-earlier.md) (seeds 36276 and 98516 at 9233f05) is a region that is lost while its clocks are ahead. [LOG-14](LOG-14-future-watermarks-outlive-a-rebuild.md) fixes that unless its twin's were wrong too.

**How it shows.** Both regions start a minute ahead, and the link is cut. The west restarts with right clocks, and its logs stand still. The east runs on for 40 s, and loses every disk.
It is rebuilt when the west's time has come, and what it then acknowledges has commit times before its last watermarks, against P7. No count is wrong.

**Why there is no fix.** The east can't tell this from a plain cut with right clocks, in which its own watermark must pass its acks (P22), for as long as the cut lasts.
The west has restarted, so it knows neither how far its clocks were ahead nor for how long the east ran on. It can't tell this from a run in which the east was lost at once, and no wait before the rebuild (P42) is long enough for every such run.
In the run above the west does see that its log is ahead, which might seem to give it a bound. It gives none: the lead is that much plus the time for which the west was down, which it can't measure.
If it was down for longer than the lead, it sees nothing at all, only a shorter outage with right clocks. So for any wait there is a run with a longer lead that looks like a sound one.

**The simulator** used to excuse any watermark from the future of a region that was then lost (6652b7b). It now does so only if the twin's logs have been ahead too.

**Its acks.** By the same argument no `through_ms` covers what the lost region acknowledged by its wrong time. So the gap is [open-ended](../lives.md#gaps).

**Test.** `TestAWatermarkThatARebuildGoesBehindIsOfAnotherLife` in internal/harness/sim.
