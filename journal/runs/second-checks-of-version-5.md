# The second checks of version 5

Models made these checks, on real processes. None had written the code that it tried.

| check | at | finds | still open |
|---|---|---|---|
| [The record against the promises](promises-eleventh.md) | d6372445 | PROM-501 | |
| Clients and connectors | d6372445 | CONN-501 to 507, GATE-501 to 504, WEB-501 | |
| The operator's tools | d6372445 | OP-501 to 504 | OP-504, and part of 502 |
| The fixes to elections, status and `init` | ecf40794 | LOG-601 to 603 | |
| To orders and epochs | 1c98c221 | ORD-601 to 603 | |
| To connectors and clients | 3c627fd4 | CONN-601 to 608 | CONN-602 and 606 |
| To gaps and declarations | 8f1a6def | OP-601 and 602 | OP-601 |
| To room, prices and cursors | 8f1a6def | STATE-601 to 603 | STATE-602 |
| Handing over, and clocks | before 2b7e01ac | LOG-701 to 704 | LOG-704 |
| The second fixes to epochs, charges and `send` | 83e9d0eb | PRICE-701 to 703 | |

No such check has seen the fixes of LOG-601, LOG-602, LOG-701 to 703, LOG-705, PRICE-701 to 703, CONN-601, CONN-607, OP-602 or STATE-38.

## CI and seeds

CI refused d6372445 for [GATE-401](../bugs/GATE-401-a-gaps-region-is-not-escaped.md). A run at 175093a9, beside other work, found a stale generated page, CI-401, CI-402 and GATE-902. Five tests on real processes also failed under the race detector, on time, while up to 800 threads waited for 32 cores.

Of 10,000 fresh seeds at 83e9d0eb, eight failed: five by LOG-705, which is fixed, and one each by LOG-706, PRICE-704 and ORD-701. They were 6,000 from 41000000, 2,500 from 1041000000, 700 from 541000000, 300 from 1541000000 and 500 from 261000000.

## What the fixes cost

263c8dce and 55548e2d ran in turn on a virtual EPYC with 32 cores. Every recount was right.

    bin/twinsurge bench --via go|http --scale 0.25 --fill 5s --settle 5s --duration 15s

| | way in | 263c8dce | 55548e2d |
|---|---|---|---|
| Thousands of events per CPU-second | Go | 232, 331, 273 | 241, 252, 224 |
| | HTTP | 108, 103, 103 | 90, 97, 97 |
| Ack p99, ms | Go | 59, 60, 59 | 59, 59, 58 |
| | HTTP | 60, 60, 61 | 64, 62, 61 |
| Read p99, ms | Go | 9, 12, 11 | 12, 11, 9 |
| | HTTP | 10, 10, 10 | 12, 10, 10 |
| Memory, MiB | Go | 2741, 2587, 2562 | 2559, 2636, 2584 |
| | HTTP | 2905, 3023, 3067 | 3231, 3095, 3051 |
| Disk, MiB | Go | 953, 912, 941 | 942, 935, 989 |
| | HTTP | 962, 971, 978 | 1143, 1148, 1121 |

By the medians, the fixes cost 12% of the events per CPU-second by the Go client, whose runs vary by more than that, and 6% by HTTP. Streams were not timed.
