# Prices in the log

## The problem

At c3c671e the multiplier was the only state that didn't come from the log. It depends on its own past, lived in one process's memory, and was in no checkpoint.
Succession, floors, steady bids, deputies, bulletins, vouchers and laggards all existed to rebuild it or hand it over ([ownership](ownership.md), [deputy](deputy.md), [laggards](laggards.md)),
and half of the price bugs in [bugs](bugs.md) were in them. Seen from outside:

- after a 12 s freeze of a region a price went from 1.3 to 2.5 in 0.85 s, with a `previous` that nobody had been given;
- a planned zone move took 1.9 back to 1.3;
- multipliers were 1.2 to 1.8 s old in calm, so any hiccup made them partial;
- on 360 machines, a node that gathered streams from every publisher was killed at 3.6 GB, with 40 open.

The simulator couldn't see any of the first two, since it compared watermarks and never values.

## The options

**Every replica computes the same prices from the log.** Not built. It needs a barrier across shards, so one shard without a leader would freeze all windows. It still doesn't order reads, and
the regions merge at different times, so a zone move would still jump.

**The holder commits its prices.** Chosen, and modelled first (`models/prices.pml`). These were the decisions within it.

| question | chosen | the other way, and why not |
|---|---|---|
| A proposal is lost, or its answer | Compare-and-swap on a seq. The holder never resends: it makes a new step from the same board, and the leader lets one rival in. | Resending until told yes or no needs a refusal that is final, and a refusal for being muted isn't. |
| When the holder sees its own step | On the leader's echo. The feed brings it again, and it is passed over. | Only from the feed: simpler, but a round later, which is 400 ms of a watermark in a large region. |
| A price that has 0.5 to go | 0.2, 0.1, 0.1, 0.1 in four ticks. | All at once: it then stands off its target for a second, under an ageing watermark. |
| The limit on steps, across owners | Each quote carries its last three moves. It costs one bit while a cell is calm. | Derived by each board from the quotes before: a claim or a checkpoint would still have to carry them. |
| `version` | A count for each cell, carried across owners, so that a reader can tell that it missed one. | The commit time, which needs no floor for forgotten cells but hides gaps from users and checkers alike. |
| Ordering a zone's handover behind its last price | The receiver learns its own new terms one too low until it has merged that far. One too low is the giver's, so it stops whatever must stop. | Shipping the table in the log: a region that returns must learn of a takeover before it drains its backlog. |
| After a takeover, the old owner has prices that the taker never had | The taker's first step restates the zone, and replaces it on every board. | Last writer wins: a cell that the taker never moves would jump when the zone came home, which is a planned move. |
| A standby answering reads | It doesn't. It forwards. | Keeping the voucher as a read lease: about 200 lines, for tails that were measured on stolen CPU. |
| Streams | A node with subscribers polls each shard for their zones. The log keeps nothing about who asks. | A pushed stream has to be reopened whenever the set of zones changes, and needs a mailbox for each reader. |

A holder that is short of CPU still has to lose its lease. Since a handover is now exact and takes about 100 ms, one rule does it: a replica that was half a second late in the last ten
doesn't take a lease, and gives one up to a replica that wasn't. It measures itself against the stamp of its last grant, so it needs no word from the other.

## What the model and the checks found

- **A forgotten cell's version could fall.** A board that forgets raises a floor, which a step already in flight doesn't know. It now forgets only while none is. (Model.)
- **A stream opened after a takeover** could end on a price from the dead region's backlog, which was never in force. The twin's leader now marks such steps. (Reading the model.)
- **After an override the four boards could differ for ever** in cells at rest, and a later planned move would jump. The first holder after one now claims all its zones afresh. Raising the zones' terms
  would have done the same with no new code, but would steal a zone whose handover was among the lost entries. (Reading the model.)
- **`published_ms` trailed its inputs by seconds**, 13 times in 3 minutes of chaos (seed 1803711160, at e7834df). It was held within a lease of the log's time, against wrong clocks. But after a freeze
  the log's time trails right clocks, until a leap has stood. Widening the bound to a minute was the wrong fix: two longer runs at 0b6e0f9 found it trailing by 100 s
  after an outage of that length. There is no bound now. That showed a second fault: a price that a wrong clock had dated ahead, and that had used up its step, would wait for that time to come.
- **Wrong guess: a second is a fine limit for being late.** A node that is starved for up to 1.1 s at a time hovered just under it, took its lease back 6 times in 150 s, and left 207 of 7,500 reads unanswered.
- **The simulator's own excuse was too narrow.** It let a takeover miss publications only for a few seconds after the order. In seed 2483 the taker's log then had no leader for
  ten. A change of owner is now also known for a takeover by its term, if that rose by more than all the moves ever ordered.
- **A step could be committed long after its date.** The history calls a span whole two leases after its end, since a later step was thought to have lost its term. But a leader that stalls
  takes waiting steps before it expires anyone: in 4 of 400 seeds one came 3.7 to 10.8 s late. In those the log had stood still too, so no answer was wrong, but nothing made it so. The fence now refuses
  a proposal that is a lease and a half old. And a step that was waiting when a log started over went into the first entry after the rebuild, 3 to 7 s later. (Reading the code.)
- **One slow stream could end all of a node's.** The hub frees its cells only when nobody waits, and at 4 million it dismissed everyone. It now keeps what is waited for, and ends those furthest behind. (Reading the code.)
- `region takeover` returned before the zones were priced, also at c3c671e. It now waits for the claims.

The simulator now judges values: every publication in the log, and every read, must follow the one before. Ten bugs are planted against it, among them a new holder that starts at 1.0,
a lease with no margin for drift, and a lease that trusts only the monotonic clock. The last two need scripts: random seeds don't put two clocks far enough apart, or suspend a machine.

## Size

Hand-written Go without tests, at c3c671e and just after the change.

| | before | after |
|---|--:|--:|
| `state/replica` | 1,853 | 1,094 |
| Leases and zones | 835 | 768 |
| The rule, the board and the publisher, with their stored formats | 266 | 1,049 |
| The fence in the log | 0 | 141 |
| Streams | 637 | 539 |
| **Lines** | **3,591** | **3,591** |
| Named timing constants in those | 29 | 22 |
| Methods of `replica.Host` | 59 | 37 |
| Kinds of message between a range's replicas | 2 | 0 |

So it is no shorter. The guess had been 600 lines fewer. What went was rules about when prices could be trusted; what came is a stored format, claims and the fence.

## Freshness, streams and cost

All with no wrong answer. "200 processes" is eight 8-core machines with 80 ms between the regions, at scale 0.1 (`86b1b9f`), one run each. An age is the most that any multiplier read showed.

| | wanted | measured |
|---|---|---|
| Calm, six nodes | age under 1 s | 493 ms in `bench`. In the calm parts of `chaos` 780 to 910 ms, and up to 1,460 with four times as much work as the machine had cores |
| Calm, 200 processes | under 1.5 s | 928 ms |
| Six nodes added and six removed, 200 processes | none partial | None; 1,254 ms, and a longest pause of 890 |
| 1,000 streams that come and go, 200 processes | under 200 MiB more on any node | 110 MiB; age 1,286 ms |
| The link | 14 bytes an event | 10.6 to 11.1 |
| Server CPU at scale 0.3 with reads, against `c3c671e` | at most 15% more | 25 to 30% more at `0b6e0f9`, and 15.0% at `98b3198` |
