# LOG-4: an older history returned behind the twin's position

**How it showed.** Simulator seed 63611, and on real processes. Two nodes with events that had not crossed were abandoned. The survivor's disk was then replaced by an empty one, and the two went on as they had been.
Their events were in the log, and a resend of them was acknowledged. The twin never got them, so the rebuild dropped them.

**Cause.** The twin says how far it has merged, and the log ships from there. But it had got there along the survivor's history.

**Fix.** `internal/log/shard/doubt.go`. After a unanimous election nothing is shipped until the twin has said where it stands. Unless that is at an entry from before the election,
our events between its last confirmation and there are logged again as `Reshipped`. Until then the log isn't trimmed past them, and doesn't count as drained.

- A shipment of the dead history may come late. So the twin lets shipments overlap only within one era, and a position that is no entry starts a doubt at any time.
- What the twin took meanwhile may be a copy of what it passed over. At first the log that returned counted such a copy twice, as it went by the twin's position to skip the comparison. It now compares with all its records until the twin has had the repeats.
- The twin drops repeats by its identities, so neither region forgets any until the repeats have crossed. A long cut or outage thus loses nothing.

The survivor may go on for longer than `--max-age`, and the twin would then have forgotten which of those events were resent. So from when it hears of an override, it spares the identities of all event times that the given-up entries could have:
see `internal/log/recovery/findings.go`. It does so until that log is on three disks and in no doubt, or is rebuilt. Later identities expire as usual.

**What is not shipped again.** Prices that the twin passed over. The override gave them up, and the twin has since answered for that time without them; the promises except them.
And events that a survivor took in a cut by a slow clock, if they were truly over a minute past the age limit. The twin may have had them and forgotten before there was any override to hear of. That is open as [LOG-3](LOG-3-override-with-a-slow-clock.md).
A start on a backup is no override, so nothing is spared for it: see [LOG-18](LOG-18-disks-away-past-the-age-limit.md).

**Cost.** Seven fields in `Pairing` and one in a greeting, from cluster version 3; below that the bug remains. While a log is short of disks after an override, its twin holds up to twice `--max-age` of identities more, for each override. After a region restarts, shipping begins one commit later, and a resend of what the twin has yet to confirm is logged once more until the twin is heard.

**Tests.** `internal/log/shard/doubt_test.go`.

The first sketch failed `TestAFloodIsRefusedAndAnotherSenderIsNot` only by drawing other random delays: at 03d6772 that test failed for 7 of 16 seeds. As a flood began, a steady sender waited two beats, and two beats is the test's limit.
A flooder is now told by its queue too, and the wait is about 60 ms.
