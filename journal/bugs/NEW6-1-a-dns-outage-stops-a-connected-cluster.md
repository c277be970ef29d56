# NEW6-1: A DNS outage stopped a connected cluster

**Fixed.** With nodes advertised by name and the name servers down, half of all prices failed and acks took up to 30 s, while status said healthy. A stress test on real processes found it.

**Cause.** A probe dialled afresh, so it needed a lookup. When that failed, the idle connections to a sound peer were closed, and none could be opened again.

**Fix.** Dials fall back on the last addresses, a failed probe closes nothing, and status names failing lookups. [One dialer](../one-dialer.md) has the options and the numbers.

**Tests.** `TestADialOutlivesItsNameServer`, `TestIdleConnectionsAreClosedOnlyOnceNewOnesCanBeOpened` and `TestARegionRestartsWhileItsNameServersAreDown`, and the fault `failing_resolver`.
