# SEC-12: The etcd port doesn't check that a certificate names its caller's address

**Open.** The fix for [SEC-9](SEC-9-strangers-use-up-sockets.md) dropped that check with etcd's own listener.

**How it shows.** The holder of a stolen node key can reach the embedded etcd from any address.

**What was tried.** Commit 940679e7 made the check in the handshake. A test on real processes then ran nodes behind a relay that calls from another address, as a NAT does, with certificates made by the guide. They never joined etcd, and both regions stayed degraded, where 263c8dce was healthy (CONN-310). Nothing tells such a caller from a thief.
The check was taken out again, since the new bug was the worse one: the same key opens the peer port from any address, and can do everything there.

**Test.** `TestACertificateMustNameTheAddressThatItCallsFrom` in internal/cluster/registry, marked.
