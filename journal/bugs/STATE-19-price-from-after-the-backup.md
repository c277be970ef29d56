# STATE-19: A price from after the backup came back in a checkpoint

**How it showed.** Simulator seed 101738 at 9c72b28b: after a restore, one node got back the disk that it had until then. One copy of a range then listed a publication that no log held, and handed it on to a new node. Status was healthy.

**Cause.** A holder takes its own step from the log's leader, a round before the feed brings it. A checkpoint that is cut in between has the step, at a position before it.
That position was in the restored log too, so nothing showed the checkpoint to be of another history.

**Fix.** Such a checkpoint notes the step's commit time (`feed.Position.Foreseen`), and the range's cursor carries it until the log has come that far.
A log that has lost nothing, and lacks that entry, strands the checkpoint as it does one at a foreign position. After an override `publisher/kept.go` asks the question, as before.

**Cost.** A field in the manifest and one in the cursor, which an older program passes over. A checkpoint that an older program saved has no such note.

**Test.** `TestAPriceFromAfterTheBackupDoesNotReturnInACheckpoint` in internal/harness/sim.
