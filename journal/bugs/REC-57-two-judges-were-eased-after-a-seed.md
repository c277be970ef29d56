# REC-57: Two judges were eased after a seed failed

A review of the tests' history found it. This is a later reading of the journal's accounts, apart from the changes. Neither was put back.

- **The storm spares a later disk that has won** ([JUDGE-8](JUDGE-8-a-later-disk-wins-and-is-lost.md)). Accepted. To lose it is to have three bad disks of three and no twin, which promise 1 leaves out. No judge of answers changed, and a script wipes that disk at the first moment allowed.
- **A successor under a lower epoch** ([seed 7200265](../replaced-tests.md#a-successor-under-a-lower-epoch)). Accepted. It applies only if the successor is dated after the read's `as_of_ms`, so the read gave the price in force.

**Against the code.** A reader who wrote neither change then checked both. Both stand, and neither is as strict as before.

- `region.spoil` spares only the node that began a new life on a disk from between the backup and the restore, and only while some range is served by no other node. No check of answers reads that state. The storm no longer loses such a disk, so no random seed shows what is answered then.
- `checkInForce` in recall.go needs the same region, a higher version, and a date after both the publication's and its last `as_of_ms`. That changes two verdicts: a first read now passes, as it did for a successor of the same epoch, and a last read now fails. Both checks at `as_of_ms` still want the very publication.
  The branch didn't check that the epoch rose while the step waited, as its comment says. It now wants the step to have been proposed before the last read.
