# A deputy for the publisher

## The problem

Single reads missed their 20 ms in 21 intervals of 181 at the full load. In each, the host had taken a third or more of one server's time, in slices of tens of milliseconds.
Reads of windows already [went around such a machine](read-tail.md). A multiplier could not: a later read must never get an older one, and only the publisher knew which was the latest.

## The options

| | why not, or why |
|---|---|
| Cache in the gateway or the client | Out of order by design. |
| Move the lease off a slow machine | It takes longer than the stall, pauses the range, and the first bad 10 s count as much as any. |
| Have the standby answer from its own prices | It steps at other moments, so its versions and `previous` differ. |
| Publish only once the standby has acknowledged the step | No gap, but every price would wait for the slower machine, and a dead standby for a timeout. |
| Hold each step back, and tell the standby in advance which cells will change | A gap only for those cells. But the publisher keeps two quotes for each, and prices come 150 ms later, with 0.5 s left to their gate. |
| **A promise that lasts until the next step** | Steps are a second apart anyway, so it costs the publisher nothing to keep, and it never waits. The standby is silent around each step. |

Only the last was built. The others were weighed on paper.

## How it works

A standby that is asked for a multiplier becomes a *deputy* for ten minutes, so ranges that nobody hedges cost nothing. The publisher sends it all the range's quotes once, and then each step's, with a *voucher*.
The deputy counts the voucher from before its own last request, as a lease is counted, and gives up a twentieth for drift. See `internal/state/replica/deputy.go` and `internal/pricing/lease/voucher.go`.

The earlier worry was that every handover would have to wait a voucher out. It does, but the old holder goes on publishing meanwhile, so nothing pauses. Two things kept it small:

- **A holder that is bound only acts like a slow network.** It delays a release, or ignores a grant that would raise an epoch. The lease was already safe under delay and loss, so the shards and their log know nothing of vouchers.
- **A zone's handover needs no wait.** It already waits for every session of the shard, and the deputy is one, so the deputy stops by itself.

A second try is `unforwarded`, and shares no call with first tries. Otherwise one cell that the deputy had to pass on would tie the standby's own readers to the stalled node.

## What it gave

Scale 1 on eight machines. The client used deputies in every other 10 s, so both halves met the same hosts. The p99 of single reads, in ms:

| | without | with |
|---|---|---|
| The east, two servers losing 10 to 40%: multipliers, median of 11 and 12 intervals | 18.5 | 13.0 |
| The west, one server losing 18 to 38%: multipliers | 69, 39 | 20, 30 |
| and all single reads | 50, 30 | 14, 18 |
| Both regions, median of 21 intervals | 14.4 | 12.5 |
| Intervals at or over 20 | 6 | 1, when the sender's machine stalled |

The deputy could answer 87% of the second tries, and 81% at the worst, when the publisher's bulletins were late too. The best possible is about 91%.
Asking for vouchers five times as often would raise that to about 97%, at five times the messages; it was not tried.

## What went wrong

- A holder first waited for all the vouchers of a shard before releasing any range. A range that had started its prices afresh then went unpublished for 1.09 s. A second reader found it (709d506).
- A request and the first bulletin can cross. Taken for a lost series, that would have had some ranges copied whole every second. It was seen in reading, before it ran.

The simulator reads deputies beside publishers, and catches four planted bugs in them. `models/voucher.pml` checks the rule itself.
