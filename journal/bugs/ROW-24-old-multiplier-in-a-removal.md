# ROW-24: a multiplier was 2,154 ms old in a removal

Gone, as far as can be shown. It was one answer of [the outside check](../outside-check.md), 1.3 s after a policy and 0.7 s after a change of leader.

**Cause**, by inference. Both causes of [PROM-10](PROM-10-partial-in-a-rescale.md) fit it, and both are fixed: the wait for every range after a smoothing policy, and a new holder's old watermark.

**Evidence.** Its seed, 1166049258, has since run with no late answer, and an oldest watermark of 0.77 s. A seed fixes the faults and not the timing, so that shows little by itself.
`TestSmoothingMakesNoPricePartialInARemoval` and `TestAMovingPriceKeepsUpWithItsWindowsAsItsLeaseChangesHands` script both causes in the simulator.
