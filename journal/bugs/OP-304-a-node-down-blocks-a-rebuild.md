# OP-304: One node down blocks the rebuild of old disks with added logs

- **Found by** the check of the fixes to restores, on real processes.
- **Shows as** a rebuild that gives up. It ends, with every event, once the node is back.
- **Cause.** The sound region must first found the logs that the restore took back. The planner places a log only on three live nodes, and a founding needs them all.
- **Fix.** While the twin awaits a rebuild, the planner places such a log with two live nodes. Those found it, and keep a seat for the third, once log 0 has said that it doesn't count the log and supersedes its twin.
  The silent node may hold an earlier founding, but one that log 0 never counted has no event, and gives way.
- **Cost.** Until the third node is back, the log has two copies, like the others.
- **Test.** The third case of `TestOldDisksGiveUpTheEventsOfALogThatARestoreTookBack`, which fails without the fix. The first script passes.
