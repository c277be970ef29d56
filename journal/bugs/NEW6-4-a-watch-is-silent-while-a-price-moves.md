# NEW6-4: A watch is silent while a price moves

**How it showed.** A stress check ran a witness and round trips of 250 ms, and watched a cell of the other region's. While its price climbed from 1.0 to 5.0 in 8 s, the watch gave one to three lines, and was up to 7.9 s behind the reads at its own node.

**Cause.** A plain watch keeps only each cell's newest publication, and gives none that is dated after the `Present` of its holder's warrant. A warrant that waits for the witness and then crosses the link is over a tick old when it comes. By then a newer publication had always taken the place of the one that it spoke for.

**Fix.** A subscriber that finds a publication too new for its warrant reserves it, together with the range's last step at that time (`watch/reservation.go`). It is judged as of that step, so a cap, a new holder or a backlog still voids it. The cell stays due until its newest has been sent.

| not chosen, and not built | why |
|---|---|
| Read `Present` again after the warrant is confirmed | It saves only the witness's round trip. A longer link would bring the silence back |
| Advance `Present` by the stream's own clock | The node can't know how long the answer was on its way, and "no price before a read gives it" would rest on a clock |
| Hold each step at the hub until a warrant has passed its date | It needs a queue for each range and region, and warrants for ranges in which no subscriber has a cell |

**Cost.** About 200 bytes for each such cell of each subscriber, charged to the memory for streams. Nothing is reserved while half of that is in use, so a stream can then trail as before.

**Test.** `TestAStreamFollowsAPriceThatMovesFasterThanWarrantsCome` in internal/gateway. Without the fix it gives none of 30 publications.
With the fix, on real processes, three climbs gave 14 to 17 lines, at most 1.3 s behind the reads.
