# A deputy for the publisher

*This was replaced by [prices in the log](prices-in-the-log.md).*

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

A standby asks to be the publisher's *deputy*. The publisher sends it all the range's quotes once, and then each step's, with a *voucher*.
The deputy counts the voucher from before its own last request, as a lease is counted, and gives up a twentieth for drift. See `internal/state/replica/deputy.go` and `internal/ownership/lease/voucher.go`.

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

- A holder first waited for all the vouchers of a shard before releasing any range. A range that had started its prices afresh then went unpublished for 1.09 s. A second reading found it (709d506).
- A request and the first bulletin can cross. Taken for a lost series, that would have had some ranges copied whole every second. It was seen in reading, before it ran.

The simulator reads deputies beside publishers, and catches five planted bugs in them. A Spin model, since removed, checked the rule of the voucher.

## One price in a region

At first a deputy kept the publisher's quotes beside its own, and only for ten minutes after it was last asked. Then an outside check drove prices up and down within seconds, and saw **2.4 become 1.5 at a planned handover**.
Of 1,370 changes of owner, five jumped by 0.8 to 1.3. Each replica walks toward the target from its own last price, at its own moment in the second. We had reasoned that ten steps make any two agree, which holds only while the target stands still.

| | why not, or why |
|---|---|
| Step all replicas at the same moment | They would still have read different events by then. |
| Hand over only while prices are at rest | Some cell of a range is always moving. |
| Send the quotes with the lease | Too large for the log, and no help when the owner dies. |
| Copy the deputy's quotes over its own as it gets the lease | Two sets to keep, and a copy of the whole range just when readers are waiting. |
| **A deputy has no prices of its own** | A bulletin counts as its step. Only after 2 s of silence does it step by itself, from the last that it heard. |

Only the last was built (8df3ae6). In the simulator's swings the jumps went from 16 to 25 in a run to none. The pricing that a standby saves pays for the bulletins: side by side at scale 0.1, old and new both made 291,000 events per CPU-second.
A run before that, one after the other on a busy machine, had 272,000 and 248,000.

A second reading found three things that the old way had given for nothing (2488cae):

- Ten steps in a row had also kept the lease from a node that keeps failing. With the preferred replica down for 3 s in every 10, its range went unpublished for 20% of the time, and now again for 2.3%.
- A standby had always just stepped. A deputy that gets a dead node's lease has not, and gave moving prices a watermark 2.3 s old. It now steps first.
- A deputy that trailed the log had the right prices, outbid the publisher, and then had to give the lease back.

The regions still price apart, so a zone that moves in a fast swing can jump in the same way.
