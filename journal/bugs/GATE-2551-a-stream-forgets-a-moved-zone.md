# GATE-2551: After a crash in a cut, a plain stream forgets that its zone has moved

**How it showed.** A check of the fix of GATE-2053 crashed a region's nodes in a cut, and started them again. In 10 s, a stream of a zone that had moved to the twin gave no `unconfirmed_region`, and one of a zone that had moved here named the twin 10 times. Reads, and streams with a snapshot, were right.

**Cause.** `noticeOfCut` in gateway/watch.go learnt of moves only from a lease holder's report, and a dormant region has no holders.

**Fix.** A replica that refuses to report its progress still gives the zones' terms that it knows, which are those that its reads go by. The gateway merges them into its own table. On real processes the two streams then named the twin 10 times and never, as they should.

The moves that the catalog records were the other possible source. They were not used, because the catalog keeps only the latest moves, and no takeovers.

**Cost.** A few bytes in a refusal, in a field that the message already had.

**Tests.** `TestADormantRegionsStreamNamesTheOwnerOfAMovedZone` in internal/gateway, and `TestADormantRegionsReplicasSayWhoOwnsAMovedZone` in the simulator.
