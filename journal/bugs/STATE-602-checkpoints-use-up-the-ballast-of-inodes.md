# STATE-602: Checkpoints use up the spare inodes

It is open, and [a script](../../test/openbugs/record/STATE-602-checkpoints-use-up-the-ballast-of-inodes) shows it. No fix has been tried.

**Found by** a check of full disks on real processes.

**How it shows.** Another program takes a disk's free inodes. With `--checkpoint-every 500ms --shards 1`, the log can soon begin no segment, and prices stop after about two minutes. It has not been shown with the default of 15 s.

**Cause.** internal/platform/inodes releases its 256 spare inodes to any writer, and checkpoints take a file each.

**A possible fix.** Keep the last ones for the logs.
