# SEC-9: Strangers' connections are not bounded at the etcd port or the witness

**Fixed.** Found at 03d6772.

**How it shows.** With a limit of 4,096 files, etcd held 4,030 for strangers, and its port stayed dead after they had gone. No node could reach a witness that a stranger held idle connections to.

**Cause.** etcd's listener finishes the handshake before `BoundHandshakes` sees a connection, and its accept loop ends at the first error. At the witness's client port, one `/healthz` takes a connection out of the count.

**Fix.** At the etcd port the HTTP server does the handshakes, and so counts them, and the member exits if it stops serving. The witness's client port bounds all its connections.
A stream of sends or reads also checks its token each second, and so ends when that is revoked, as the guide says.

**Cost.** etcd's listener also checked that a certificate names the address that it comes from. That is gone: the etcd port now takes any certificate of the cluster's authority, as the peer port does.

**Tests.** `TestStrangersHandshakesAreBounded` in internal/cluster/registry; `TestAStrangerCannotUseUpTheWitnesssFiles` and `TestSecuredCluster` in test.
