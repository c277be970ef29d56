# OP-304: One node down blocks the rebuild of old disks with added logs

Still open. Its script is in test/openbugs.

- **Found by** the check of the fixes to restores, on real processes.
- **Shows as** a rebuild that gives up. It ends, with every event, once the node is back.
- **Cause, by reading.** The sound region must first found the logs that the restore took back. The planner places a log only on three live nodes, and a founding needs them all.
- **Not tried.** Founding on two. The silent node may hold an earlier founding of that log.
