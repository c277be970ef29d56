# OP-2101: A stopping node keeps its leases on a busy machine

**Found by** `make race-clusters` in CI. In `TestARollingRestartHandsEverythingOver`, two nodes of three used up their 15 s and stopped with leases in hand. Those ranges then have no price until the leases expire.

**Cause.** The plan put the standby first, and the logs changed leaders within 2 s. But the stopping node bid for its leases as ever, and such a holder yields only to a `Steady` replica: one that has run for 10 s without being late by 500 ms.
So a stop just after another node's restart took 10 s, and a late tick on the standby began those 10 s again. One tick in the sixth second was enough to miss the limit.
The wait dates from when a standby needed ten seconds to work out the publisher's prices, which are now in the log.

We first suspected cf44a424 (moves) and d7c1b16d (the pacing of terms). Neither has a part: 503877a2 fails the same way, and 263c8dce has the same rule.

**Fix.** A node that the plan marks down, for a range whose preferred publisher is up, ranks its bid after every replica that doesn't lag. If it lags itself, it ranks after all.
The stop waits by the same condition, `Plan.GivesUpLease`. A replica that is still replaying makes no bid, as before.

| six nodes under the race detector, on two cores | runs that passed | from SIGTERM until all was handed over |
|---|---|---|
| Before | 0 of 3 | 4 of 9 stops reached the limit of 15 s |
| After | 24 of 24 | 0.6 to 2.8 s in 72 stops, median 1.4 s |

On one core the test fails with the fix too. That cluster is so overloaded that a cell may go without one answered read, and in one stop a log kept its leader for the 15 s.

| option | why not |
|---|---|
| Allow a stop more time | Each late tick adds up to 10 s, so no limit is enough |
| Call a replica `Steady` sooner | Leases would move back and forth after every stall |
| Withdraw the stopping node's bids | A range would have no publisher if the successor died or lagged |

**Test.** `TestAStoppingNodeWaitsForNoSteadySuccessor`. Its four cases of a handover fail without the fix.

**Cost.** The successor may be up to 3 s behind the log, and publishes only once it has read its grant. A node that was marked down for silence may give its leases up in the moment before the plan has it up again.
