# STATE-602: Checkpoints use up the spare inodes

**Fixed.**

**Found by** a check of full disks on real processes.

**How it shows.** Another program takes a disk's free inodes. With `--checkpoint-every 500ms --shards 1`, the log can soon begin no segment, and prices stop after about two minutes. It has not been shown with the default of 15 s.

**Cause.** internal/platform/inodes releases its 256 spare inodes to any writer, and checkpoints take a file each.

**Fix.** While inodes are scarce, a round joins the small packs, as a binary counter carries. The number of files then grows with the logarithm of the rounds, and by one for each 16 to 32 MiB that must be kept.
Keeping the last inodes for the logs was not chosen: checkpoints would fail, so no log would be trimmed, and its segments would use those up too.

**Cost.** Up to 32 MiB more are written in such a round.

**Test.** `TestRoundsTakeFewFilesWhileInodesAreScarce`, which fails without the fix. The script on real processes now holds, with 8 files of checkpoints after 215 s.

**A lead.** Files of digests use spare inodes too. With 64 logs the spares fell from 256 to 32 in 8 minutes. No run went on until they were gone.
