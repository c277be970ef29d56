# REC-1: Reads are short in one seed of the simulator

**Fixed.** Found by seed 1013006231. It is [JUDGE-14](JUDGE-14-old-disks-resumed-under-a-slow-leader.md), which has the cause, the fix, the cost and the test.
