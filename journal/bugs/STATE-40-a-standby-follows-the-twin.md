# STATE-40: A passive standby goes on copying the twin's checkpoints

`TestANodeThatFetchedTheTwinsCheckpointGoesOnToCopyItsOwnRegions` shows it.

**How it showed.** A log stayed `rebuilding` for good, though every range was served. Had the rebuild ended first, the range would have had two usable checkpoints, and not three.

**Cause.** A replica remembers the node whose checkpoint it last fetched, and asks only that node once it turns passive. In a rebuild that node is the twin's.
The twin's checkpoints are positions in the twin's logs, so the new log counted two copies of the range, and waited for a third. A change of plan forgot the source unless a replica here had its name, so it took a quiet plan.

**The fix.** A node of the other region is never remembered as the source. It costs nothing.
