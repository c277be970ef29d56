# FLOOD-8: A region that crashes in a flood pauses for over 5 s

**Open.** No answer is wrong, and nothing is lost.

**How it shows.** `restart_under_overload`, with six nodes on two CPUs. Prices pause for 5 to 7 s, and acks for up to 7. In a flood of events both have reached 10 s, and the other region's senders pause too.

**Causes.**

1. Senders' connections waited behind readers'. That is [fixed](../connection-triage.md), but not on a port with TLS, which hides the request. Acks then paused for 7 to 17 s.
2. With no flood, such a crash already pauses prices for 3.5 to 3.8 s. The elections and the loading of ranges then share their CPU with a thousand new connections, and with reads that are refused only after parsing.
3. In the flood of events the scenario's senders share the flooder's address, so the nodes take them for one client, and refuse either's sends at random.
4. A storm of connections lowers the limit on writes below their ordinary rate, even while no read is refused.

**Tried.** A floor under that limit, and shorter holds of refusals. [Neither showed a gain](../connection-triage.md#not-taken).

**Shown by** `BenchmarkUnderLoadACrashInAFloodCostsAtMostFiveSeconds` in test. Prices paused for 5.8 s under reads, and both prices and acks for 7 under events. Nothing runs it with TLS. `TestInAnOverloadOnlyReadersWaitBehindReadersConnections` guards the fix.
