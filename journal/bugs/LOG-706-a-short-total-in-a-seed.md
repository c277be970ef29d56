# LOG-706: A total lacks an event that the judge took every disk to have

**Fixed**, in the judge. Found by seed 261000113 of the simulator, at 83e9d0eb. It replays at 503877a2.

**How it showed.** A read in the west had 9 trips where 10 were acknowledged. The missing one has commit time 16.924 s, and the read lists a gap from 13.945 s to 56.558 s. So the first report, that it lay outside the gap, was wrong.

**Cause.** The leader's disk hung from 16.815 s. It applied entries up to 219, which its followers had saved, and was killed with 204 on its own disk. One follower lost its disk, and the operator abandoned the other.
The judge excuses nothing that every replica had, and went by what each had applied.

**Fix.** It goes by what each has flushed (`Shard.Saved`). That is still owed, gap or no gap.
The abandoned disk returned, but its events were past the seed's age limit of 5 s, which is LOG-18.

**Cost.** None.

**Test.** `TestAnOverrideDeclaresWhatALeaderAppliedWhileItsDiskHung` in internal/harness/sim. The old judge fails it with 3 trips of 6.
