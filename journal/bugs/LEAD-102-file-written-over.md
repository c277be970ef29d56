# LEAD-102: send stored parts of two files

**Found** by a reading of the code, and then shown on a cluster.

**How it showed.** After a cp over the file, a replay stored the new file's rows under the old one's identities, and exited 0.

**Cause.** The second pass read the file again with no comparison.

**Fix.** Each block of 64 KiB is hashed when it is first read, and must read the same afterwards. Copying the file aside would let the run finish, but needs its size in TMPDIR, which a read-only container lacks.

**Cost.** One hash of the file for each pass, and a map entry for each block.

**Test.** `TestNoRecordThatWasWrittenAfterTheCheckIsRead`.
