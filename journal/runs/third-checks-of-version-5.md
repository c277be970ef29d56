# Checks of version 5 from 503877a2 on

All were on real processes, on one machine that was often overloaded. Each bug has [a file](../bugs/README.md).

| check | found | of those, caused by the fixes that it checked |
|---|---|---|
| [The record against the promises](promises-twelfth.md) | OP-1001, CONN-1002 | |
| Clients and connectors | CONN-1051, CONN-1053 to 1055, WEB-1052, GATE-1056, GATE-1057 | |
| The operator's tools | LOG-1102 to 1104, LOG-1106, OP-1105, and a script for OP-601 that couldn't run | |
| Fixes: a rebuild's gap, `send` in cuts, turns of the regions | CONN-1451 to 1455, OP-1456, CONN-1457 | CONN-1451 to 1453, CONN-1455 |
| Fixes: handing over, epochs | ORD-1551, LOG-1552, LOG-1554, LOG-1555, OP-1556 | All |
| Fixes: two histories, moves, leaps | OP-1601, LOG-1602, LOG-1603, STATE-1604 | OP-1601, STATE-1604 |
| Fixes: connectors | CONN-1751 to 1754 | CONN-1751, CONN-1752 |
| Fixes: stops and status | OP-1951, GATE-1952, ORD-1953 | GATE-1952 |
| Fixes of those fixes | OP-2051, LOG-2052, GATE-2053 | OP-2051, LOG-2052 |

## What the fixes cost

263c8dce and d35cd06b ran in turn, [as before](second-checks-of-version-5.md#what-the-fixes-cost). Every recount was right. Streams were not timed.

| | way in | 263c8dce | d35cd06b |
|---|---|---|---|
| Thousands of events per CPU-second | Go | 237, 245, 300 | 246, 215, 240 |
| | HTTP | 104, 102, 106 | 93, 97, 96 |
| Ack p99, ms | Go | 58, 58, 60 | 59, 58, 59 |
| | HTTP | 60, 60, 61 | 62, 61, 61 |
| Read p99, ms | Go | 9, 10, 12 | 10, 9, 10 |
| | HTTP | 10, 10, 10 | 10, 10, 10 |
| Memory, MiB | Go | 2747, 2722, 2758 | 2695, 2667, 2695 |
| | HTTP | 2933, 3031, 2998 | 3387, 3116, 3261 |
| Disk, MiB | Go | 967, 976, 1034 | 940, 946, 984 |
| | HTTP | 1117, 990, 942 | 1247, 1146, 1155 |

## Seeds and scripts

- At 503877a2, 2 of 12,000 fresh seeds failed (LOG-1151, LOG-1153). At b66ecc81, 2 of CI's failed (PRICE-1901, JUDGE-1902). At c425af33, 3,000 fresh ones passed.
- Every fuzz target ran for ten minutes at 503877a2, at the lowest priority, and found nothing.
- At bacfdcc3, 74 of the 80 scripts for the bugs of 263c8dce outside the connectors held, once each. The set-up of GATE-103, GATE-104, OP-106, ORD-101, ORD-104 and REC-33 failed. The connectors' 45 held at 25fd312d.

## CI at b66ecc81

It ran beside other work, at a load average of up to 800, and two steps were stopped. Besides those seeds it found a test file that didn't build under the race detector, and a circle of imports.
The planted relay was no longer caught: its script now lost the lease to the standby in its first second, before the part that shows the bug. That script stays as it was, and a second one has only its later part.
`chaos` with a witness saw watermarks of up to 2.6 s. Eleven tests of the coordinator, express and bench failed under the race detector, and passed under less load.

## Leads that nobody has tried

- **Seen once:** two of the west's three later disks returned after a restore. The restored east refused events, and status advised rebuilding it, which might drop what it had taken since. It is now [LOG-2251](../bugs/LOG-2251-later-disks-bring-added-logs-back.md).
- Seen once: a partial watermark fell by 10.9 s, as clocks that were 60 s slow were put right after the twin's resume. It is [a dormant log's watermark](a-watermark-that-fell.md).
- An added log may never open if its twin paired with a founding that is then lost.
- `zone move` from a region whose logs ran ahead may hang, as a takeover did (ORD-701).
- A trial that kept listing the directories of set-aside files made `TestAnOperatorCanAcceptStrayedCopies` end with no node that could read. It may only have moved the schedule onto a bug.
- Status names files that were moved away and put back only after `region take-back`, or a restart.
- A sink with no bookmark, or retention during its start, may bring CONN-607 back.
- A Kafka source of version 4 that first sent in a cut may be refused at the heal.
- With two dead nodes, the removal of one waits until the other is removed too.
