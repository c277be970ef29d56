# OP-104: Clients and commands act on another cluster, or the other region (also OP-105, OP-110)

**Fixed.** Found at 263c8dce, by a test of the operator's tools on real processes.

**How it shows.** A dead node's address goes to a node of another cluster. The Go client moved to that cluster for good, and reported 400 events stored where its own cluster had 90 (OP-104). The Python client sent about 30% of its events there (OP-110). `status`, `compare` and `zone move` acted on it, or on the wrong region (OP-105).

**Cause.** Only the peer port checked who was calling. No call on the client port named its cluster or region, and the Go client adopted anyone's routes.

**Fix.** Every call names its cluster, and its region where it has one, and `transport.Addressed` refuses any other before every other check. `internal/caller` and Python's `Caller` learn the name once. [The design](../addressed-calls.md) has the options.

**Cost.** Two headers in each HTTP request and answer; an express connection is checked once. A caller that is given several addresses asks each for `/healthz` first, and waits up to 1 s for a frozen one. A program no longer follows a cluster that is founded anew at the same addresses. A node of version 4 can't refuse.

**Tests.** `TestADeadNodesAddressGoesToAnotherClusterAndThenToTheOtherRegion` and `TestAPlainCallNamesItsClusterAndRegionAlsoThroughTheTwin` in test; those of internal/caller.

**The second fix.** A caller with no name waited only so long for the other addresses, and then took the one answer that it had. Two silent addresses and one that answers as cluster B look the same whether B is the right cluster or not.
So both libraries and the commands now need two different addresses to agree, unless they have the cluster's name, a token, or only one address. The error gives the name to add. A proxy's 5xx counts as silence.
A trial required every address to answer, but then no client could start beside one dead node.
The cost: a client with no name can't start while only one of its addresses answers. What is assumed: no two of the given addresses have gone to the same other cluster while the rest are silent.
`TestAStrangerIsNotAdoptedWhileMostAddressesAreSilent` and Python's `CautionTest` cover it.
