# PROM-10: Policies that smoothed made multipliers partial in a rescale

It had two causes. The first, the wait for the neighbours, is [PRICE-7](PRICE-7-smoothing-makes-prices-partial.md).

**How it showed after that.** In [the check at 814baf6](../runs/promises.md), multipliers in a rescale were up to 1.56 s old on quiet cores, where windows were 0.49 s, and up to 2.9 s on busy ones.

**Cause.** Not smoothing itself. Those policies keep prices moving, where others leave them at rest, and a price that is off its target has the watermark of its last check.
A build that logged every answer over 450 ms behind its windows, in `rescale_with_policies`, gave these:

| | behind the windows, at most |
|---|---|
| A new holder, before its first step: the predecessor's last check, the handover, a tick and a commit | 0.88 s, and the code allowed 1 s |
| A holder with a step in flight: a tick, a round of the feed and a commit | 0.64 s |

**Fix.** Such a read now waits for the step (`worthAWait`). At a new holder it does so from 0.5 s behind the windows. At any holder it does so if the answer would be within 0.25 s of partial while the windows are not,
but not just after a step, so that readers get their turn however slow commits are.
It doesn't wait if the windows are 1 s or more past the check, as when they have just caught up after a short cut. At first it did, for 50 to 80 ms, though a fault of the link is to hold up no owner's price.

In the simulator, for a price that moves at every tick, with a slow link to age the windows:

| disks | oldest windows | oldest price before | after | longest wait |
|---|---|---|---|---|
| 30 ms | 1.54 s | 1.79 s | 1.75 s | 0.04 s |
| 60 ms | 1.75 s | 2.01 s | 1.90 s | 0.16 s |
| 100 ms | 1.55 s | 2.14 s | 1.90 s | 0.24 s |
| 100 ms | 1.75 s | 2.44 s | 2.15 s | 0.40 s |

A price must be durable before it is given, so one that moves is always older than its inputs by a commit. Where those two add up to 2 s, as in the last row, it is partial and says so.

On real processes, the oldest multiplier in `rescale_with_policies` fell from 1.36 s to 1.17 s, where the oldest windows were 0.56 s and 0.58 s. That is one run each way.
`test/outside/drive.py --witness` had no late answer with the seeds 1166049258 and 1778683116, whose oldest watermarks in calm or a rescale were 0.77 s and 0.90 s.

**The third row had no margin.** Its test failed at 2001 ms once an unrelated change had shifted its story. A step that is committed just after a tick has no successor until the next,
so its price was given, ever older, for 0.25 s. The readers' turn now ends after 0.1 s. And with a step in flight, it is enough that the windows which it was made from are within the 1 s, and still fresh:
by the latest windows, two slow commits in a row had looked like a cut. [PRICE-22](PRICE-22-paused-holder-passes-a-cap.md) was suspected, and is not the cause. Over 30 seeds:

| | oldest price, median of the seeds | worst | longest wait |
|---|---|---|---|
| 28737135 | 1.90 s | 1.99 s | 0.36 s |
| 311a7be4, with PRICE-22 | 1.85 s | 2.18 s | 0.48 s |
| 9fc131d1 | 1.89 s | 2.00 s | 0.36 s |
| now | 1.76 s | 1.91 s | 0.49 s |

**Cost.** Those waits, of a commit or at a new holder a tick more, in place of an older answer. A read whose `patience_ms` is shorter is refused. A reader whose tries are further apart than a turn, as from the other region, can miss several in a row.
In the simulator, with 100 ms disks and a link of 850 ms, tries 105 ms apart would have waited up to 0.84 s, against 0.32 s with the longer turn. With 200 ms disks and a link of 600 ms, it was 2.7 s against 1.2 s.

**Tests**, in the simulator: `TestAMovingPriceKeepsUpWithItsWindowsAsItsLeaseChangesHands`, `TestAMovingPriceIsNotPartialBesideWindowsThatAreOldButFresh` and `TestAMovingPriceIsGivenThroughoutAShortCut`.
In the publisher, `TestAPriceThatIsNearlyPartialWaitsForAStepThatIsFresher`.
