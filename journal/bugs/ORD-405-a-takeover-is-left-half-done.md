# ORD-405: A takeover is left half done

- **Found by** the second check of this version's fixes, on real processes.
- **Showed as** 18 of 24 cells taken over, when a leader died 1.5 s into the command.
- **Cause.** Only the command knew of the order, so nothing finished it once that had failed.
- **Fix.** The entry that takes over records the order, and that log's leaders give it to the other logs until the twin is back. The guard's clocks move on with the commit time, so a held copy still expires. A log that has begun a new life, or has heard the twin pass the guard, calls it off, and status names that.
- **Cost.** One stored order, and a few messages between each two logs.
- **Test.** `TestATakeoverThatOneLogHasBegunIsFinishedUnasked`.
