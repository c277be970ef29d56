# PROM-8: a one-way partition leaves cells without a price

**Fixed.**

**How it showed.** One node's messages reached a log's leader, and the leader's didn't reach it. Its cells had no price, at any node, for as long as that lasted.

**Cause.** Its renewals were committed, so its session never expired and the standby never got the lease. It had no grant, so it couldn't serve.

**Fix.** A renewal says which grant last came. Once one has gone unheard for a quarter of a lease, the leader passes over that session's renewals, and asks it to answer (ownership/lease/hearing.go).
The session then expires as a dead one's does. Passing over a renewal is the same as losing it, so no rule of safety has changed.

**Cost.** A new field in a renewal, which older releases ignore; a holder that doesn't send it is never passed over. The price is back after about a lease and a half, where a dead holder's is after one.
A grant that is very slow now looks like one that is lost. In the simulator, with a lease of 2 s and every grant late by 1.0 s, all ranges stay held; at 1.2 s they are held 62% of the time, where before they always were.

**Tests.** `TestAHolderThatHearsNoGrantsLosesItsLease` and `TestAHolderThatCannotHearTheLogLosesItsLeases` in the simulator.
