# PRICE-39: a returning tail met a declaration that was under way

**Fixed.**

**How it showed.** A restore takes the signal `eta` back. The east proposes a change, and before that is agreed the west starts on its disks from before the restore.
The tail's catalog could be taken and then lose, which left a policy in force whose target failed. That was first thought to be all.
A script then showed a wrong count: the tail's events were merged under a number that had no name yet, and the proposal gave that number to `rating`.

**Cause.** A tail was checked against the agreed catalog alone, and a number with no name passed.

| fix | why not, or why |
|---|---|
| Hold the tail until the proposal is agreed | The twin that could agree is rebuilt only after the tail |
| Check against the proposal's names too | The twin's proposal may still be on its way, and other logs hear of none |
| Leave out every unnamed number at once | It loses the events whose catalog is returning through log 0 |
| Wait until the node has heard the names | Built first, and a script lost an event by it. A node with no range has no feed, and a dormant log 0 refuses its reads |
| **Ask log 0's leader, wait 30 s for the names, and then leave those events out** | Chosen. A gap declares them. A tail with no more names than the node's doesn't wait |
| **Take a tail's catalog only if no proposal can replace it** | Chosen. Otherwise its policy is only archived, as after any change since the restore |

**Cost.** Events whose catalog stays lost used to be kept, and later named `lost_N`. They are now left out, as are the prices of a tail with a lost product. Such a tail holds the rebuild up for 30 s.

**Tests.** `TestDisksThatReturnDuringADeclarationGiveItNoEvents` in internal/harness/sim, and `TestAReturningPolicyIsLeftOutIfAChangeUnderWayCouldDropItsSignal` in internal/settings/catalog, failed before.
`TestDisksFromBeforeARestoreBringBackADeclarationAndItsEvents` holds the wait to its purpose.
