# LOG-4: an older history returned behind the twin's position

**Open.** Fixed but for events that are past the age limit: see below.

**How it showed.** Simulator seed 63611, and on real processes. Two nodes with events that had not crossed were abandoned. The survivor's disk was then replaced by an empty one, and the two went on as they had been.
Their events were in the log, and a resend of them was acknowledged. The twin never got them, so the rebuild dropped them.

**Cause.** The twin says how far it has merged, and the log ships from there. But it had got there along the survivor's history.

**Fix.** `internal/log/shard/doubt.go`. After a unanimous election nothing is shipped until the twin has said where it stands. Unless that is at an entry from before the election,
our events between its last confirmation and there are logged again as `Reshipped`. Until then the log isn't trimmed past them, and doesn't count as drained.

- A shipment of the dead history may come late. So the twin lets shipments overlap only within one era, and a position that is no entry starts a doubt at any time.
- What the twin took meanwhile may be a copy of what it passed over. At first the log that returned counted such a copy twice, as it went by the twin's position to skip the comparison. It now compares with all its records until the twin has had the repeats.
- The twin drops repeats by its identities, so neither region forgets any until the repeats have crossed. A long cut or outage thus loses nothing.

**What is left.** Events that were past `--max-age` at the twin's position are not logged again. The twin may have had them by a resend and forgotten, and nothing can tell.
Those are events that the override had given up, unless the survivor's clock was slow by more than `--max-age`. Prices that the twin passed over are not shipped again.

**Cost.** Six fields in `Pairing`, from cluster version 3; below that the bug remains. After a region restarts, shipping begins one commit later, and a resend of what the twin has yet to confirm is logged once more until the twin is heard.

**Tests.** `internal/log/shard/doubt_test.go`. `TestWhatAnOlderHistoryHoldsReachesTheTwinAtAnyAge` shows what is left.

The first sketch failed `TestAFloodIsRefusedAndAnotherSenderIsNot` only by drawing other random delays: at 03d6772 that test failed for 7 of 16 seeds. As a flood began, a steady sender waited two beats, and two beats is the test's limit.
A flooder is now told by its queue too, and the wait is about 60 ms.
