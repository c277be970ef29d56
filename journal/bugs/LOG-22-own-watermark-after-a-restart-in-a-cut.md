# LOG-22: After a restart in a cut, a region's own watermark stands still

**Open.** It came with the fix of [LOG-13](LOG-13-forgotten-override-in-a-cut.md), which was a wrong answer and so the worse bug. The check against the promises found it.

**How it shows.** A whole region restarts in a cut, and acknowledges an event. Its reads hold the event, but their entry for that region in `watermarks` stays behind its `commit_ms` until the twin is heard or rebuilt.
At 03d6772 that entry moved, and a sender could tell by it that its event was in. `watermark_ms` and `partial` are as before.

**Why no fix keeps LOG-13's.** Take a plain restart in a cut. And take one on disks that went back, after others had acknowledged events that crossed just before the cut. The region has the same disks and hears the same in both.
In the first its watermark should move, and in the second that would vouch for events which it lacks.

**Considered.** To let `region resume` release it. That order says only that the twin has not taken over, which is true in both runs. It would take an order of its own, by which an operator vouches for the disks.

**Shown by** `TestARegionThatRestartsInACutVouchesForItsOwnEvents` in internal/log/shard.
