# JUDGE-18: The simulated operator leaves two histories unsettled

Seeds 1513007445 and 1512011813 fail as stuck at 6dc3156d. Neither the product nor the judge was changed, so they still do.

In each, repeated overrides leave two histories of one log in the west, and status names both sides. [The guarantees](../../docs/guarantees.md#when-twinsurge-waits) have such a log wait for an operator.

| seed | the two sides | what the simulated operator did |
|---|---|---|
| 1513007445 | An override on west-1 alone, and the abandoned nodes' log, which had gone on | It emptied west-4, the storm's bad disk, again and again |
| 1512011813 | Two refused overrides. The earlier leads, on two disks, and a rebuild needs three | Nothing: the judge expects the product to settle this kind unaided |

**Tried.** With the lone later node emptied after 45 s, as [the runbook](../../docs/guides/runbook.md#two-histories) says, both seeds recover and pass every check.
That was not kept. For the second seed it would widen an excuse. Why neither side gave way by itself was not traced.
