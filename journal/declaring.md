# Declaring on a running cluster

Stored events name a signal or a product by a number. Caps merge after a cut, but two regions that each gave the number 3 to another name could never be merged.

## Agreeing on a number

| way | why not, or why |
|---|---|
| Odd numbers for the east and even for the west | No agreement is needed for a number, but one name could get two numbers and two `keep`s, and each region would have only 16 |
| A hash of the name | Six bits collide |
| The caller writes to both regions in turn | A caller that dies leaves a lock, or half a declaration |
| The east numbers everything | The west needs a new way to ask, and the east's log can still lose an entry that the west has used |
| **Propose, agree and settle, as states of the register** | Chosen. The register already crosses the link ahead of a backlog, and is in snapshots, seeds, salvaged tails and every node's feed |

The regions agree on a whole `Catalog` at a time, and not on single entries. With an entry for each number, a name that lost one number could win two. Waiting requests share one proposal.

*The earlier proposal wins*, and not the east's. If the east's did, an east that had agreed to the west's, used it, and then lost that entry in an override could propose another and win.
A new life opens past its twin's time, so with the earlier winning it can't. `TestNoVersionOfTheCatalogIsAgreedTwice` has that loss among its steps.

A life that lost entries which the twin took is refused, and only its tail is salvaged. That tail goes without its proposal, since its successor may agree to another.

A proposal can't be withdrawn. So a leader proposes only once the twin has acknowledged an entry later than the request, and a call that is refused in a cut leaves nothing behind.
That costs one more round trip, and means that nothing can be declared while a backlog drains.

The next proposal waits until the last is settled. Otherwise two regions that set one setting to different values could overwrite each other until both calls timed out.

## When both regions lose an agreed catalog

That takes a restore, or one region destroyed and the other's log 0 abandoned. Events that survived in other logs or in ranges kept their number, and were read as the next declaration's.
A second script showed the reverse: disks from before a restore brought their catalog back, and as the earlier it won, and renamed the signal that had its number since.

| way | why not, or why |
|---|---|
| Skip the numbers that a lost life may have given | It may have given all 32 |
| The name in every block | It costs every event, and checkpoints outlive the logs, so they would need it too |
| The catalog in every log and checkpoint | A range would have to wait for log 0 before it counts another log's events, and a declaration for every log |
| Nodes hand their catalog back | One that came late would rename what has been declared since |
| **Ask the ranges before giving a number** | Chosen. No stored format changes |

- Each node's progress report to log 0 has the names that it has heard, and the highest numbers that its ranges have ever counted.
- A leader proposes no signal or product until every range of both regions has reported once in that region's term, having read all its logs that far. It needs no record of whether anything was lost, so the path runs in every cluster.
- The proposal first declares any number that the catalog lacks: under its name if a node remembers it, and otherwise as `lost_N`, so the events can still be read.
- Of two *agreed* catalogs the later wins. They can differ in their numbering only across such a loss.
- A replayed tail leaves out, in a declared gap, events whose number was declared after their commit, or after their superseded log last exchanged entries.

The cost is a report of at most 2 KB a second from each node, and that nothing new is numbered while a range has been down since log 0's last election.

`TestEventsThatOutliveTheirDeclarationKeepItsNumber` and `TestDisksFromBeforeARestoreRenameNothing` in internal/harness/sim failed before.

### A node that alone remembers a lost name

A node with no range reports nothing, and nor does a paused one. In a test such a node answered 200 to a send of `eta`, which the log stored as `rating`, and it gave `rating`'s sums and price as `eta`'s, not partial.
The guess had been a second, and sends only. It lasted for as long as the node didn't hear log 0.

| way | why not, or why |
|---|---|
| Names lapse on a node that hasn't heard log 0 | Every outage of log 0 would stop signals and products, and a pause between the check and the append passes it |
| Ask log 0 for each call | A commit's wait for each |
| Every declaration waits for every node | One dead node would block it |
| **Wait for every member, but only if both regions have a gap in log 0 since the last declaration** | Chosen. The leader asks those that don't report, and surveys the ranges after the last answer |
| **Calls between gateways say which names they go by** | Chosen too, for a node that is no member. That leads no log and holds no range, so it must call one that is |

A forwarded send has the digest of its events' names, which the leader's node checks as it would a client's. So one that has restarted and can't reach log 0 now refuses forwarded signals too.
A read has only the time of the caller's last declaration, and is refused by a node whose later catalog lacks that. A call or a stream that outlives its names ends with `unavailable`. The cost is one more pass over a send's events, which was not timed. A gateway skips the pass if nothing is declared, and a leader's node if the part has no signal or product.

The rules for a returning tail went by commit times alone, so disks whose clocks had been ahead could still rename a signal. A tail's catalog is now taken only if it has all of ours, and [a tail says what its log calls each number](bugs/PRICE-30-a-tail-from-before-a-restore-lacks-its-names.md).

Tests: `TestAPausedNodeKeepsTheNumbersOfLostNames`, `TestANodeThatRemembersALostNameIsRefused`, `TestAReturningTailMayAddSignalsAndRenamesNone` and `TestATailsEventsCountOnlyUnderTheirOwnName`.

On real processes with four logs, every node of the east was sent a signal's event four times a second:

| fault | refusals | slowest ack |
|---|---|---|
| Five nodes a region, under the promises' load with `+signals`: three logs' leaders restart in turn, a cut, a restart of the whole east in the cut, the heal | 0 of 763 answers | 0.7 s |
| The same with no other load, and log 0 idle | 0 of 890 | 0.6 s |
| Six nodes: two of log 0's three are dead, and all three of the events' log restart | 3 in the first 6 s, then none: log 0's last follower gives the catalog | 3.8 s |

The first two held every promise. The third ended with `P49 paused`, since its script turned the rig's own senders off and still asked for their acks.
`rolling_restart+signals` broke P52 once, with pauses of 6 to 8 s in both regions, while the simulator was being compiled on the cluster's two CPUs. Run once more, alone on them, it held.

`TestAPausedNodeKeepsTheNumbersOfLostNames` first failed with "no node can read", and got a wait of 20 s. Traced, the system was right. The east's copies had read the lost entries, the west was rebuilt from those,
and both statuses said degraded and asked for `region abandon --lost-entries`. The simulator's `unhealthy` doesn't look at strayed copies, so the audit came before the comparison that clears them.
The test now waits until the cell can be read, and fails if no node can read it while a status has no problem.

### A returning policy or cap with a lost name

A tail's policy that named a lost signal stopped every price. So did a rule or a cap for a lost product, and a signal that was declared again with another `keep`.
A node that had compiled the target before kept the old number, and so would have read another signal.

| way | why not, or why |
|---|---|
| Declare the name again for the tail | It needs the twin's agreement and a free number, and can't mend another `keep` |
| Read a lost signal as zero | A wrong price, with nothing to show it |
| Only let the target fail | A rule for everywhere would freeze every price |
| **Archive the policy, and keep the one in force** | Chosen. The restore had taken that policy back anyway. The leader compiles targets only if the tail's catalog is lost |
| **Keep the cap, and skip it while its product is undeclared** | Chosen, since dropping a cap could raise a price later |

A tail's catalog could be taken and then lose to one that was being agreed: see [PRICE-39](bugs/PRICE-39-a-tail-meets-a-declaration-under-way.md). A target with a lost signal still fails, as a second defence. Targets are compiled again whenever the signals change.

Tests: `TestAReturningPolicyWithLostNamesStopsNoPrices` in the simulator, and internal/settings/catalog/lost_names_test.go. All failed before.

## Every node takes it, once the call has returned

Waiting for every node would let one dead node block a declaration. So a gateway that meets an unknown name or number reads the register through the log, in a read that all its callers share, and runs the request again.
A bad name therefore costs about one commit of waiting, and no CPU permit. A known name costs one atomic load for each batch.

Nodes don't store the catalog. Until a restarted node has heard log 0 it calls an old window `unavailable` and not `invalid`, and its ranges forget nothing: by the founding `--history` they might drop hours that the live one keeps.

## Flags

A node can't know at its start whether a flag is old, new or wrong. For the histories and homes any value starts, with a warning. A list of products that lacks a founding one was at first refused, and [now starts too](runs/own-topics-and-signals.md).

## Zones' homes

A zone's term is the greatest of its own and that of all the zones of its home, and stored epochs and claims go by that. Changing `Home` itself would change the owner at a different moment on every node.
So terms keep to the founding home, and the lease table records the new homes beside them. Its leader hands a zone over in the usual way when the home changes, or when a takeover has swept the zone along with its founding home.
After a hand-back such a zone may so move twice. Raising its term in place would have saved that, but would have been a new kind of step for the models of ownership.
