# PRICE-40: an override under a slow clock hid a loss of prices

**Fixed.**

**How it showed.** Seed 10016461 at 7b233bb4. In a cut, `region abandon` gave up a step that one replica of the range had read, and that the other replica and the twin had not.
The histories differed until that publication expired, reads called each whole, and status asked for no rebuild.

**Cause.** The replica asked after the step, as in [PRICE-14](PRICE-14-histories-differ-after-override.md). The log took a step for lost only if its commit time was before the override's.
The survivor's clock was slow, so the override was dated 14.544 s, before the step's 15.943 s.

| fix | why not, or why |
|---|---|
| Look for an entry at that commit time | A log under a slow clock uses every millisecond, and may be trimmed |
| Have a range that stands past the override's time call itself `Missed` | It asks for a rebuild when no price was lost |
| Send the step's term, and record the terms of each override | Exact, but it changes the checkpoint, the message and the log's entries |
| **A step from before an override is lost if it follows the entry that the latest override went on from** | Chosen. It needs no clock |
| **Add the time for which an overridden log was dormant to `given_up`** | Chosen too: without it, a second override hid the loss again |

**Cost.** About 20 more bytes in the `Pairing` for each override.

A log that is resumed while its clocks are still behind the lost step is [PRICE-41](PRICE-41-a-replica-skips-a-slow-resume.md).

**Test.** `TestPricesThatASlowSurvivorLostAreReported` in internal/harness/sim. Its three cases failed before, and two fail without the second change.
