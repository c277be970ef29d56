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

Left as they are: the last two rules go by commit times, as a restore does. A returning tail's policy that names a signal which is gone stops prices, with an error, until that name is declared or the policy replaced.
A node that alone heard a lost name, reports nothing, and takes a send in the second before it hears the next catalog would still misnumber that send.

`TestEventsThatOutliveTheirDeclarationKeepItsNumber` and `TestDisksFromBeforeARestoreRenameNothing` in internal/harness/sim failed before.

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
