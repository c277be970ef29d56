# PROM-2: a restored region repeated its terms, so one later disk corrupted it

**Open.** Fixed but for a log that once had an election with its clocks ahead.

**How it showed.** Both regions were restored as the guide says. Later one node started on its disk from between the backup and the restore. It was taken as a voter, and reads counted more than was ever sent.

**Cause.** The restart after the backup and the restore held the same unanimous election, and so got the same term. Two histories had the same terms and indexes.

**Fix.** Every unanimous election takes its era from the time of day, as an override's did. A replica that finds a leader of a later era with other entries where it has applied its own sets its log aside, and starts again from nothing.
A log that is not known to have lost entries refuses a checkpoint whose position it has gone by without an entry there.

**What is left.** The two histories are told apart only if the clocks at the two elections differ, and have not been far ahead at an earlier one.
One start with clocks that are ahead is enough, though the log's time doesn't follow them: until that time comes, each era is only one more than the last.
`TestADiskFromBeforeARestoreIsToldApartThoughClocksWereOnceAhead` shows that.

**To try.** Add a random step to an era that the clocks don't set. Nothing has been tried yet.

**Cost.** If a region is put on a backup by mistake, and its real disks are brought back one at a time, each sets its log aside: bring them back together.
After an override, and until the rebuild, such a checkpoint is loaded, and vouches for nothing.

**Test.** `TestADiskFromBeforeARestoreIsNotTakenForTheLog` in internal/log/shard, and `TestACheckpointFromBeforeARestoreIsNotLoaded` in the simulator.
