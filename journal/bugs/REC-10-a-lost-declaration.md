# REC-10: A declaration is lost while its events survive

**Found** in a review of the recorded limits, and shown on real nodes. The west was destroyed, and the east's log 0 went on from a voter that had missed the signal `eta`.
No signal was listed, and after the next declaration its surviving events were read as `lost_1`.

**Cause.** Only running nodes were asked for lost names, and only by the next declaration.

**Fix.** A name is kept wherever its events are. Every log had its names already, and a checkpoint's manifest now has them too.
Once both regions have given up entries, log 0 asks the other logs as it asks the nodes, and declares again what it lacks, with no order.

A name that is declared again keeps its first time. With a new one, disks that returned later would have had its events left out, as those of another declaration.
A leader forgets the reports that came before or during a rebuild of its log, or it would undo a restore.

**Not chosen.** A file in each node's directory doesn't follow a range or a log to another node.

**What is left.** `lost_N` remains for a checkpoint of version 4 whose logs have lost the name before its next checkpoint.

**Cost.** About 50 bytes for each name in each manifest.

**Tests.** `TestEventsThatOutliveTheirDeclarationKeepItsNumber`, which used to expect `lost_1`, `TestACheckpointKeepsTheNamesOfItsEvents` and `TestANameThatIsDeclaredAgainIsStillThatOfAReturningTail`.
