# REC-16: A price of 2.3 had a watermark that covered a target of 1.1

**Found** once in 1,926 reads by [a recorded run](../runs/promises-seventh.md), whose judge was then changed on an explanation from the code.

**Cause.** A price falls by at most its `step` a second. A whole stride toward the target is what those events make it, so it is right as of its own date.

**What was checked.** The simulator now ends a surge with drivers, and reads every 10 ms. Each price above the target whose watermark covers the drivers is lower than the one before, and its watermark is at most a tick past its date. Nothing was changed. The run's own record is gone, so this shows the explanation and not that read.

**Test.** `TestAPriceAboveItsTargetHasALaterWatermarkOnlyWhileItFalls` in internal/harness/sim.
