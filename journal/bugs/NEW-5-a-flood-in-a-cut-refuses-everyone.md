# NEW-5: One client's flood in a cut had everyone refused after the heal

**Fixed.** Nothing was lost, and no answer was wrong.

**How it showed.** In a cut, one client sent new riders to both regions until each refused it. After the heal a second client, sending one event a second, had 167 of 178 sends refused, and was told that it had used up its share. The drain stood still for 15 minutes.

**Cause.** Each region granted two thirds of `windows`, as if the other took nothing. The merge needed four thirds, went on until nothing was free, and so took the room that the rule leaves for others. `cells` had the same fault.

**Fix.** There are two parts, in `budget/escrow.go`.

- While the twin's log is behind, a region takes the twin to grow as much as it has itself, and keeps that room. So each spends half of what was free, and one client gets two fifths in each, as it does when they are connected.
  The room that is kept shrinks as the backlog is merged. The size at which the regions were last level is in the log, so a new leader grants no new half.
- If the merge fills the windows all the same, clients that hold under a hundredth of them may overdraw by a sixteenth.

With only those, 6 sends of 176 were still refused on real processes, in the first 10 s after the heal. A merged event takes twice its room until the next checkpoint, and the merge ran faster than the ranges report.
So the merge now counts what they have yet to report, as intake does, and the overdraft takes no notice of the room that is kept for the twin.

| not chosen | why |
|---|---|
| A third for one client, as for `identities` | Windows are most of the memory, and the usual cluster has one client |
| Count everything twice that is accepted in a cut | It needs no state, and the merge always fits. But when a region dies and its senders turn to the other, a cluster of the advised size would shed events after five minutes |
| Stop the merge while some room is still free | With 16 equal clients or more, they would take that room and starve the merge for good |
| Keep the twin's room by client | It tells a failover from a flood if senders share tokens. But every greeting would carry the twin's holdings |

In two runs after that, none of 178 sends was refused, and reads were fresh 90 s after the heal. In the run that was watched, the drain took 19 s.

**It came back with [passive standbys](../passive-standby.md)**, in two runs of two, since a node's measure of its windows had become wrong in two ways.

- A cold standby was counted at the mean of the running ranges. But the standbys that stay cold are the small ones. With a crowd in a few ranges, a node that needed about 47 MiB counted 48 more for 48 nearly empty standbys.
  That part grew with the merge, and jumped when a range woke or moved: the region's measure once went from 108 to 139 MiB with hardly an event.
- A loaded standby was counted at its last checkpoint's size, and a backlog can fill a node between two checkpoints. This was found by reading, and not measured apart.

A publisher's heartbeat now gives each range's size, and the standby is counted at that until it serves (`replica/room.go`). An estimate from the checkpoint would have mended only the first.
Tables that double, and the merge's bytes for each unit of weight, were suspected too. Neither had to change.
In three runs after that, none of the small client's sends was refused. In the two that were traced, the drains took 16 to 28 s. The flood got 12 million events in, where it had got 9.5, and the least free room was -2 MiB of an overdraft of 17.
A standby now counts for its publisher's prices and unsaved events too, as an active one does.

**Cost.** In a cut, a load that grows gets half of the room that it would have had. A takeover ends that, as the twin is then held to be dead.

**What is left.** As the twin's earlier events age out, their room is granted here, since its senders may have moved. If they have not, and a flood takes that room in both regions, the merge waits up to 15 minutes for events to age.
Reads are partial meanwhile, and large clients are refused; small ones go on. The same holds after a takeover from a twin that lives.
`TestTheMergeFitsAfterAFloodTakesTheRoomOfAgedEvents` is marked with that: the merge needs 5.1 MB of 4.2. No fix has been tried. Keeping the twin's room until a takeover has the fault of the second row above.

**Tests.** `TestAFloodInACutLeavesRoomForTheMergeAndForOthers` and `TestASmallClientGoesOnThoughTheMergeHasFilledTheWindows` in internal/log/shard, and `TestAnEscrowKeepsRoomOnlyForGrowthThatIsYetToBeMerged` in internal/admission/budget.
For standbys, `TestAPassiveStandbyTakesItsPublishersRoomUntilItServes` and `TestAPublisherTellsItsStandbyHowLargeItsRangesAre` in internal/state/replica.
