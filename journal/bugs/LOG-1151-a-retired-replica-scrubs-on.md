# LOG-1151: A replica that has moved away stays until its pass over the digests ends

**Fixed.** Found by seed 1043003528 of the simulator, which fails as stuck at 503877a2.

**How it showed.** A replica that had deleted its log stayed for 50 s more, so the plan didn't settle. `node remove` waits for the same.

**Cause.** A replica retires once its keeper of digests is idle. That went on with its pass over files that it had deleted, at two files or 1 MiB a turn.

**Fix.** The pass drops the files that are deleted.

**Cost.** None.

**Test.** `TestAReplicaWithManyDigestsRetiresAtOnce` in internal/harness/sim. It allows 2 s, and without the fix took 68.
