# The scripts for prices, streams and histories

They ran on the code of 1a546bb4, on a shared machine of 32 cores whose load average was from 60 to 370.

## The bugs' scripts

| script | verdict | control |
|---|---|---|
| PRICE-18 | Holds, as the policy is refused. It failed at d6372445 | Holds |
| PRICE-22, -101, -102, -103, -104, -107, -108 | Each holds | Each holds |
| PROM-12, -101, -102 | Each holds | Each holds |
| REV-101, REV-105, LEAD-101, OP-103, REC-11 | Each holds | Each holds |
| GATE-102, GATE-103 | Each holds. A first try of the two at once didn't start, as they took the same ports | Each holds |
| REC-14, the one race | Holds in 5 of 5 | Holds |
| PROM-501 | Holds in 3 of 3 | Not run |

## Recorded runs

Each had two minutes of ordinary faults, with caps and policies. From seed 90214 on they ran at f5b66975.

| seed | verdict |
|---|---|
| 90211, 90213, 90215, 90216, 90217 | No rule is broken |
| 90212, 90214 | P71 is broken: in a calm, 44 and 35 of the streams' watermarks were over 2 s old, and said `partial` |

The machine's load is the likely cause, which was not proved. The break of 90214 came at its peak. Run side by side afterwards, that seed broke no rule at d6372445 or 1a546bb4, whose streams' watermarks were 661 and 687 ms old at the median.
With no fault but at the peak, those were 1,825 and 1,347 ms.

The rule that a watch gives only what is published after it opens was exercised in just one run, eight times, and held.

## The limits

`TestEveryLimitAtItsMaximumOutlastsARestartAScanAndAnExport` has the limits of sends, reads, declarations, caps and policies. It leaves out those of a cluster's shape, such as 64 logs or 4,096 ranges, and those of circles, and its send is far under 16 MiB.

At first it priced 10,001 cells of one range by the largest target, which took 3.5 s. Under the race detector, none of them reached its price in three minutes, while 1,500 did.
The likely cause is that a draft looks at every changed cell, and the log refuses one that took too long. That was not traced or mended.
