# LEAD-103: Disks without inodes stopped every price

**Found by** a check of leads on real nodes, at 263c8dce. The logs could begin no segment, and status said only "no leader".

**Cause.** The budgets, the ballast and status knew only of bytes.

**Fix.** `platform/inodes` lies under all of them. With under 512 inodes free it reports just less than the reserve, so events are refused by the usual rule, and status names the cause. It keeps 256 empty files, and deletes 16 whenever fewer than that are free.
Turning inodes into bytes at some rate would have stopped the logs as well, since they rest under 128 MiB.

**Cost.** 256 empty files, a listing of them each second, and a second `statfs` with each.

**Not covered.** A program that goes on taking every free inode gets the ballast within 16 s. Disks that are read-only weren't looked at.

**Test.** `TestADiskWithoutInodesCountsAsFullAndStillHasSomeForTheLogs`, and a row in internal/cluster/health. The script on real nodes holds; no test in CI mounts such a disk.
