# STATE-17: Status said healthy before the ranges had publishers

**How it showed.** A cluster with a lease of 8 s was restarted. Status said healthy while no range had a publisher, and a read of a price was refused (P55). With the default lease such a read only waited.

**Cause.** The verdict left the leases out, because one that changes hands has no holder in the reports for a moment. After a restart the old ones must run out first.

**Fix.** `status --wait` waits for every range's publisher. And each copy now reports whether it has held the lease in the last 5 s. If none of a range's has, the region is degraded, and status says why.

**Cost.** A field in a copy's report. After a restart the verdict can come up to a lease later. A range that loses its publisher for no other reason that status knows shows only after 5 s.

**Tests.** `TestARegionThatRestartsIsHealthyOnlyOnceItsRangesHavePublishers` in test, a case of `TestProblems` in internal/cluster/health, and `status_test.go` in internal/cli.

**Those 5 s are now 2.** Reports are about a second apart, so only a handover that itself takes over a second can make a region degraded for a moment. That is the cost.
`TestARegionIsNotHealthyOnceItsLeasesHaveRunOut` fails with 5 s. As a marked test it asked the simulator's own verdict, which takes no notice of publishers, so no fix could have passed it. It now reads the copies' reports.
