# Seeds and long chaos for version 4

The release's last code is 629f62c3. Its nodes differ from 6dc3156d's by the fix of [STATE-49](../bugs/STATE-49-a-tail-crashes-a-node-without-a-plan.md) alone.

## Seeds

53,500 fresh seeds ran, about a quarter each plain, with added logs, with passive standbys, and with both. **18 failed.** Of the 36,000 at 6dc3156d, 11 failed, and only one of those has been mended.

| commit | seed | what it was | now |
|---|---|---|---|
| Up to c499f8b3: 17,500 | 10016461, 1011006794 | **Histories of prices differed**: PRICE-40 | Fixed |
| | 510009294, 510017403 | Stops: LOG-55, LOG-51 | Fixed |
| | 10004239, 511001624, 511005502 | The judge or the simulated operator: JUDGE-11, 15 and 12 | Fixed |
| 6dc3156d: 36,000 | 1512007388 | The simulated operator: JUDGE-13 | Fixed |
| | 1013006231 | **Short reads with no gap until the heal**, after a resume on old disks under one slow clock: JUDGE-14. The guarantees excepted slow clocks there, and were widened to one after this failure | Fails |
| | 12012708 | A read lacks an event of a gap that it lists: JUDGE-19 | Fails |
| | 1512003311, 513009294 | A rebuild never ends: LOG-52 | Fail |
| | 513009214 | An added log never opens: see LOG-58's file | Fails |
| | 513013785, 1513015790 | Stuck with some added logs not open, like the three above. **Not traced** | Fail |
| | 1513007445, 1512011813 | Two histories wait for an operator: JUDGE-18 | Fail |
| | 12004468 | Recovery ended just after the judge's limit: JUDGE-16 | Fails |

A seed takes 0.65 CPU-seconds on a quiet machine, and its profile is flat. Profile-guided optimisation and other values of `GOGC` gained no more than the noise.

## Chaos

The clusters' data was in memory, and seeds ran on other CPUs. The runs without a witness had `--passive --default-ranges`. No run found a loss, a wrong count or price, or an epoch going back.

| commit | minutes | witness | events, millions | violations |
|---|--:|---|--:|---|
| 8c43a6e3 | 30 | No | 2.8 | None |
| | 30 | Yes | | **12**: reads paused for 5.3 s, and watermarks were 2.4 s old. Other tests were on its CPUs at about that time |
| c499f8b3 | 60 | No | 5.5 | **11**: one crash (STATE-49), four partial reads in a stampede, and six after a start with wrong clocks |
| | 60 | Yes | 5.6 | **91**: partial reads in a stampede |
| 6dc3156d | 20 | No | 1.9 | None |
| | 20 | Yes | 1.9 | None |
| 629f62c3 | 9 | No | 0.8 | None. It had only crashes, blackouts, added nodes, stampedes and starts with wrong clocks |

The runs of 20 and 60 minutes each had every kind of fault that applies. None failed on `narrow_cut`.

**The stampedes** that were listed came while the runs of 20 minutes shared the same ten CPUs, which were about 90% busy. That is the likely cause, and was not proved.

**The six other partial answers** were at one node of the east, up to 4.8 s after the west's clocks had been put right. By reading, a node remembers a peer's time for up to 5 s, and judges `partial` by it meanwhile. That was not reproduced.
