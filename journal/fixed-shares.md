# Fixed shares for reads: an unfinished trial

**The problem.** The read limiter infers overload from a scheduling delay, so it refuses reads on slow hosts that are half idle. `twinsurge bench --scenario slow-hosts` shows 1,447 refused reads in 20 s.

**The trial** is [a patch](patches/fixed-shares-for-reads.patch). Reads are sure of half of the CPU that the node can get, and of less while events are behind or a flood fills the cores. Beyond that they get only spare time. Nothing searches for a rate.

| a tenfold flood at scale 0.1, one run each | busy before | reads answered a second | events acknowledged in 1 s | ack p99 |
|---|--:|--:|--:|--:|
| Without the patch | 61% | 23,783 | 100% | 864 ms |
| With it | 56% | 24,946 | 100% | 341 ms |

Those two runs were on a busy machine, and neither reached the gate's 70%. The patch has no tests of its own, the package's tests have not been adapted to it, and no result of `slow-hosts` was recorded for it. It still reads a probe's delay, so it is not yet the design of fixed limits alone.
