# JUDGE-1501: The outside check took a restated price for a new one

A run of test/outside with CI's faults, on busy cores, found it. After a blackout, 12 lines of a stream broke `policy`: they named an earlier policy than their watermark had reached.

**Cause.** The judge's. It took any line whose watermark is before its date for a new publication. The one traced was made as the power failed, by a watermark 1.2 s before its date and before the policy.
The next owner gave it again, under a watermark that had passed the policy but not the date. A price that is given again keeps the policy that it was made by.

**Fix.** A line is new only under the lowest epoch in which the record has that publication. One that is given again is still held to the policy's `max`.

**Cost.** None to the product: only its tests changed.

**Test.** That record fails without the fix and passes with it. It is not kept, and CI's run meets the case only by chance.
