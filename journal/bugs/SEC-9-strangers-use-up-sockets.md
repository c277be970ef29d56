# SEC-9: Strangers' connections are not bounded at the etcd port or the witness

**Open.** Found at 03d6772.

**How it shows.** With a limit of 4,096 files, etcd held 4,030 for strangers, and its port stayed dead after they had gone. No node could reach a witness that a stranger held idle connections to.

**Cause.** etcd's listener finishes the handshake before `BoundHandshakes` sees a connection, and its accept loop ends at the first error. At the witness's client port, one `/healthz` takes a connection out of the count.

**Tried.** Nothing yet.

**To try.** Bound connections beneath etcd's TLS, and exit if it stops serving. Bound all connections at the witness's client port.

**Shown by** `TestAStrangerCannotUseUpTheWitnesssFiles` in test. It covers the witness, and not etcd.
