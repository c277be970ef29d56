# GATE-1056: Behind a load balancer that refuses `/healthz`, one failure stops the Go client's reads

**Fixed.** Found by a test of the fix for [GATE-403](GATE-403-an-answer-between-probes-is-forgotten.md) on real processes.

**How it shows.** After a failure of 0.15 s, no read succeeded until the run ended a minute later.

**Cause.** Reads wait for a probe to pass, and none could. An answer with routes cleared only an advertised node, and never an entrance.

**Fix.** A probe whose `/healthz` gets any status but 200 asks for `/v1/routes` at the same address.
Clearing the informant's entrances instead would have left out a second balancer, and would have cleared the way to a region that is cut off.

**Cost.** A second request for each probe that a proxy refuses.

**Test.** `TestALoadBalancerThatRefusesProbesIsReadAgainAfterItFails`, which fails without the fix.
