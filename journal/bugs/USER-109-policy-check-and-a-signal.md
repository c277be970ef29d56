# USER-109: policy check crashed if the target read a signal

**Found** by the check that followed the guides as a user.

**How it showed.** A panic, for any such rule without smoothing.

**Cause.** Neighbours that weren't read were averaged all the same.

**Fix.** They are averaged only for a smoothed cell.

**Cost.** None.

**Test.** `TestAPolicyThatReadsASignalIsCheckedOnAnArea`.
