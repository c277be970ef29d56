# LOG-22: After a restart in a cut, a region's own watermark stands still

**Fixed.** A region whose processes crash and return within 30 s proves its disks by [its marks](../marks.md), and its watermark goes on. In a cut it takes no leap, so it trails by the length of that outage until the heal.
After any other restart the region acknowledges nothing until it hears the twin or an operator. The rest of this page is about that case.

It came with the fix of [LOG-13](LOG-13-forgotten-override-in-a-cut.md), which was a wrong answer and so the worse bug. The check against the promises found it.

**How it shows.** A whole region restarts in a cut, and acknowledges an event. Its reads hold the event, but their entry for that region in `watermarks` stays behind its `commit_ms` until the twin is heard or rebuilt.
At 03d6772 that entry moved, and a sender could tell by it that its event was in. `watermark_ms` and `partial` are as before.

**Why the disks alone can't vouch.** East stops in a cut, and starts an hour later on the disks that it stopped with. Take two pasts:

1. Nothing ran in that hour.
2. East ran on other disks, which were a backup's or a rebuild's, or on one node that an operator sent on alone and whose disk then went back. That life was cut off from everyone, as it may be and still take events (P9, P39). It acknowledged an event, and stopped.

East's disks and clocks are the same in both, and so is all that the twin and the witness have heard. Now it acknowledges an event. In the first past P22 has its watermark pass that commit time.
In the second that passes the other life's earlier one too, whose event it lacks, against P7. Of the two, the answer that is never wrong was kept.

A second look found that this stands. These ways round it fail:

- **A mark of a clean stop.** It shows that the disks hold all of the life that wrote it, and nothing of what came after. A backup is a copy of disks with that very mark, and the disks from before a rebuild are not even copies.
- **The witness's word.** It can show that the disks are old, and then holds prices back. It can't show that they are the latest, since a life that it never heard leaves it as it was. That holds with a clean stop that it was told of, too.
- **No life takes events until the witness has heard it.** Then it could vouch. But a region that restarts would take none while the link and the witness are both away, and there need be no witness.
  A wait of some seconds in place of that would vouch only for a restart that is quicker still.
- **Commit times that stay below any other life's.** Each life starts from the same disks and follows the same rule, so theirs would be the same times.
- **Let `region resume` release it.** That order says only that the twin has not taken over, which is true in both pasts.

**The operator's word.** `region resume --latest-disks` says which past it is, and the entry then moves: see [LOG-27](LOG-27-scans-wait-after-a-restart-in-a-cut.md). A plain `region resume` leaves it held.

The wait of `min_watermark_ms` is no worse than at 03d6772: it goes by `watermark_ms`, which a cut holds anyway.

**Tested by** `TestARegionThatCrashesInACutVouchesForItsEventsAndItsHistory` and `TestARegionThatRestartsVouchesForItsEventsOnceItHearsTheTwin` in internal/log/shard.
