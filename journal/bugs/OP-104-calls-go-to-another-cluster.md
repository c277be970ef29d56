# OP-104: Clients and commands act on another cluster, or the other region (also OP-105, OP-110)

**Fixed.** Found at 263c8dce, by a test of the operator's tools on real processes.

**How it shows.** A dead node's address goes to a node of another cluster. The Go client moved to that cluster for good, and reported 400 events stored where its own cluster had 90 (OP-104). The Python client sent about 30% of its events there (OP-110). `status`, `compare` and `zone move` acted on it, or on the wrong region (OP-105).

**Cause.** Only the peer port checked who was calling. No call on the client port named its cluster or region, and the Go client adopted anyone's routes.

**Fix.** Every call names its cluster, and its region where it has one, and `transport.Addressed` refuses any other before every other check. `internal/caller` and Python's `Caller` learn the name once. [The design](../addressed-calls.md) has the options.

**Cost.** Two headers in each HTTP request and answer; an express connection is checked once. A caller that is given several addresses asks each for `/healthz` first, and waits up to 1 s for a frozen one. A program no longer follows a cluster that is founded anew at the same addresses. A node of version 4 can't refuse.

**Tests.** `TestADeadNodesAddressGoesToAnotherClusterAndThenToTheOtherRegion` and `TestAPlainCallNamesItsClusterAndRegionAlsoThroughTheTwin` in test; those of internal/caller.

**What is left has a marked test.** `TestAStrangerIsNotAdoptedWhileMostAddressesAreSilent`. A caller with no name waits only so long for the other addresses, and then takes the one answer that it has.

**Why no rule mends that.** Take three addresses, of which two are silent and one answers as cluster B. Either the two are B's, in a region that is dead or cut off, or they are A's, and the third has gone to B. The caller has been told nothing else, and sees the same bytes in both cases. Promises 6 and 12 require it to go on in the first, so it goes on in the second. Waiting for most addresses would stop every client that starts in a cut, and still fail if most had gone to B. Only the cluster's name, a token or a certificate tells the two apart, and each does.
