# STATE-104: A stalled log sent reads of the present to disk

**Found by** a check of the window state on real nodes, at 263c8dce. A crowded cell's read took 2 s instead of 1 ms, and half were refused.

**Cause.** While the log of a range's lease stalls, the range's present trailed the other logs by 3 s. Memory reaches only 2 s beyond it for a cell with events.

**Fix.** Once that log is 3 s behind, the present follows half a second behind the earlier of the foremost log and the node's clock.
A shorter trail alone would let one log with a fast clock carry the present ahead, from where it can't return. A longer reach would make every driver's entry larger.

**Not covered.** Reads can be recounted in the third second of a stall, and for a cell with events dated ahead while no log moves.

**Cost.** None was recorded.

**Test.** `TestThePresentIsReadFromMemoryWhileTheLeasesLogStalls` in internal/state/replica. The script on real nodes holds.

**A longer stall** of every log sent all reads to disk after two minutes. That limit had no reason: a cell with no events ahead only loses seconds, and memory has all of those.
It is gone, and the window's model test now reads up to twelve days ahead. See `TestThePresentIsReadFromMemoryWhileEveryLogStalls`.

**What is left has a marked test.** `TestACellWithEventsDatedAheadIsReadFromMemoryWhileEveryLogStalls`.
The present could follow the node's uptime while no log moves. That was not built: prices are made from the present's windows, so a log that goes on from an earlier time would date them wrongly.
