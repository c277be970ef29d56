# PROM-8: A one-way partition leaves cells without a price

**Open.** Found at 03d6772.

**How it shows.** One direction of a link inside a region is lost, from a log's leader to a holder. Some cells have no price at any node for as long as that lasts. Events and windows go on.

**Cause.** The holder's renewals arrive and are granted, but the grants don't reach it. So it never serves, and the standby never gets the lease.

**Tried.** Nothing yet.

**To try.** Have a renewal say which grant the holder last saw, and don't renew for one that has seen none for a lease.

**Shown by** `TestAHolderThatCannotHearTheLogLosesItsLeases` in internal/harness/sim. On real processes, the scenario `partition` of test/promises.
