# One admission control, and who is asking

**The problem.** The defences in [overload](overload.md) kept a node alive, but none of them knew who was asking. One read token could hold all 256 MiB of request memory with idle streams,
one writer could with unfinished bodies, and a thousand past windows of a crowded cell kept a recount's slot for minutes. A shard counted bytes, so 50,000 equal events in 50 bytes were free.
Whatever ran out, everyone was refused, while `/readyz` said 200.

## The design

Every request has a client: its token's ID, or else its address. It goes with the request to other nodes and into the shard. Two small types then do all the sharing.

- **`Fair`** serves first whoever has had the least lately. The node's queue charges it the time that a turn took, and the shard what the events weigh. It forgets by work done and not by the clock, since a throttle
  that has stopped for a second would otherwise make the flooder look as modest as anyone.
- **`Budget`** refuses the largest holder first.

| was | is |
|---|---|
| Six lines, each with a slot for every core | One queue, by client and then by priority, and a second of the same type for past windows |
| The byte budget | A `Budget` |
| The doorman, with a sampler of its own | The controller's window, shared by client, on the governor's sample |
| The damper, one for the node, and slow accepting | A debt for each flow; TLS handshakes wait in the queue |
| Foreseeing a shard's refusal | A flow deep in debt is refused before its body is read |
| Vacancy | A cold range gets one lap, and the refusal is charged like any other |
| A shard's queue, first come first served | A `Fair`. A modest client may overdraw the bucket |

Rebuffs stay. While a log has no leader no client is to blame, and charging the search to the client would refuse its writes to the healthy shards too. `Courtesy` keeps its own measure, since it
decides every 200 µs, and the governor samples every 100 ms.

## Options

**Priorities before clients**, as CockroachDB has them, would let a read token stop every write. So a client's share comes first, and priorities order only its own work, by weight, since a cluster without tokens often has one address for all.

**Evicting** the largest holder of memory is exactly fair, but a request can only be evicted by breaking its connection, which tells the client nothing. Keeping room free needs no eviction. The usual rule from
switch buffers, that a holder may have as much as is left free, lets twelve tokens in a row leave 64 KiB. Dividing by the holder's rank leaves 20 MiB.

## What it does

`scripts/flood` holds all six nodes to three cores, which take 1.5M to 2.5M events/s. An ordinary token sends 20,000 events/s to each region and reads at every node, beside a flooder that never waits.
Each row is one run of 20 or 30 s, from the flood's first moment. The machine had a load average of 25 to 90 on 32 cores, and the nodes were given a higher priority than the rest.

| the flooder offers, a second | it gets | ordinary: refused | ack p99 | partial reads |
|---|--:|--:|--:|--:|
| 20M packed events, **before** (f165dd1) | 1.3M | 1,255 | 1.7 s; 9.3 s by the Go client | 34 of 1,075 |
| 25M packed events | 1.4M to 1.8M | 0 | 337 to 391 ms | 0 |
| 50M equal events | 2.4M | 0 | 356 ms | 0 |
| 20M by the Go client, to both regions | 1.9M | 0 | 268 ms | 0 |
| 2.4M by the Go client, beside an ordinary 300,000 a region | 0.9M | 0 | 154 ms, from 85 | 0 |
| 3.9M cells read | 245,000 | 0 | 314 ms | 0 |
| 4.2M events in JSON, on 4,000 connections | 790,000 | 0 | **540 ms** | 0 |
| 14,000 requests of one event, likewise | 10,000 | 0 | **735 ms** | 0 |
| 15M packed events, to both regions | 1.1M | 0 | **898 ms** | **222 of 1,791** |

In the last three, what the nodes can't refuse takes much of their cores: a thousand handshakes a second at first, and then reading 150 to 400 MB/s of bodies to throw them away.
A flooder's new connections are known only by address, so an ordinary client at the same address waits behind them.

The attack with 64 senders of equal events has 0 of 250 reads partial. `paused-owner` at scale 0.1 on three cores was steady again in 10 s, with 8.6 GiB of 12.8.
On the normal path, eight runs each at scale 0.25 gave 302,000 events a CPU-second before and 293,000 after, each ±12,000. A profile puts all of admission at about 1% of a node.

## The second round

On quiet cores two of those three still missed, and so did a separate `flood` on two cores: 52 to 76 of 250 reads were partial, in three runs of three.

| cause | change |
|---|---|
| The flooded region kept its own lag under 500 ms while its twin fell 3 s behind. `twinLimit` waited for 2 s, and had by then learnt the flood as ordinary. | A receipt carries the lag of the twin's ranges. A flood that is already being held gives way to that, down to twice the ordinary rate, and is not learnt. |
| With refusals held for 800 ms, 4,000 connections still asked 5,000 times a second, and kept the cores 97% busy. | Refusals get a twentieth of the CPU, not a tenth, and are held for up to 2 s. |
| A cold shard's first step was 3 MB/s: 2M events in two seconds, most of them for new cells. | Beside another client the step is about a fifth of that, and grows. |
| Now and then an ordinary write was refused in the first second. We think that it had more requests in progress than the flooder, whose were a thousand times as large. | Memory counts in who is modest. |

One run of 30 s each, on quiet cores. Where it says "at most", the flooder had all its 4,000 connections waiting.

| the flooder offers, a second | it gets | ordinary: refused | ack p99, before | now | partial reads, before | now |
|---|--:|--:|--:|--:|--:|--:|
| JSON: at most 2.7M events, of 10M | 940,000 | 0 | 600 ms | 305 ms | 0 | 0 |
| One event a request: at most 18,000 | 16,000 | 0 | 264 ms | 234 ms | 0 | 0 |
| 15M packed events, to both regions (before: 20M) | 1.4M | 0 | 737 ms | 307 ms | 34 of 1,200 | 0 |
| 25M packed events | 800,000 | 0 | | 256 ms | | 0 |

`flood` now holds, and did so in a run of 85 s, in which the flooder got 2.8M events/s where it had got 2.1M to 2.7M. Every other attack holds, also with cells of resolution 9 and only known fields.

**What falls short.**

- **The first two seconds of a flood to both regions.** Acks then take up to 0.7 to 1.2 s, while a fifth of the CPU goes to handshakes, half of them between nodes. Two runs on busy cores, before the last
  change above, missed for the whole 30 s: 578 ms with 1 read partial, and 2.2 s with 162 partial and a write refused. Banning sooner, an eightieth of the CPU for refusals, and fewer large calls to each peer
  took a third off at best, and each would also slow a lone sender in an overload. None was kept.
- **A large sender that starts from nothing beside another client gets going slowly**: about 30 s to the capacity, if it ignores `Retry-After`.
- `paused-owner` at scale 0.1 on four quiet cores met its gate: checkpoints 13.4 s, 5.9 GiB, steady in 10 s. On four busy cores it did not. A checkpoint reached 16.4 s as the overload began,
  and one late interval had acks of 205 ms.

**A false alarm.** A small `bench` left "has used up its share of request memory" in `status`. Its recount scans 32 ranges at once, and each scan was charged for its limit of 10,000 rows: 10 MB for a page of a hundred.
It is now charged for the rows found.

## How many mechanisms

The code had 23. Of those 15 are left, and two are new, for things that nothing had bounded: [the budgets of stores](budgets.md) and the table of connections.

| | left | gone |
|---|---|---|
| Client | The lane's window, the buffer's bound, the gap between stuck requests | Stragglers |
| Node | The controller, the cache of refusals | Vacancy. The doorman, byte budget, lines and damper became the controller's window, budget, queue and debts |
| Shard | The throttle, `twinLimit`, the twin's ration, the backlog's rate | |
| Replica | The bound on unsaved events, the number of loaders | |
| Background | Its priority, slower polling under load | The trickle, the replay's speed, the checkpoints' pacer |
| Runtime | The governor, the collector's steering | |

Three more were tried without. With no cache of the throttle's refusals, an overloaded log was asked 200 times instead of 24 at most. With no ration, a flood in the twin left the ranges 16 to 53 s behind, and our own senders refused.
No test misses the gap between stuck requests, and the node's debts may well have made it needless. It stays until the collapse that it answered is a test.

## Wrong guesses

- **That fair shares would be enough.** With only those, the ordinary client was no longer refused, but the throttle still ran the region at a lag of 700 ms with every core busy: ack p99 1.6 s, and 132 of 1,201 reads partial.
  So the throttle has a strict curve while it holds a flood back, which stops at 500 ms above the least lag seen. The flooder got more by it, not less: 2.0M events/s against 1.4M.
- **That the lag shows an overload in time.** A flood into one cell had no lag at all, and then 1.5 s of it, every 7 s: its range had stopped for a checkpoint, and 9 to 53 of 250 reads were partial. A node now
  says that it is strained at half of its limit on unsaved events. The limit rose by half, so that the twin, which hears no such thing from us, has room too.
- **That recent use tells who floods.** While a lag is made up the flooder gets nothing, and within a second a large steady sender had had more, and was refused in its place. So a shard also remembers whom it has refused.
- **That half of the cores is a safe bound on recounts.** On a machine with a load average of 190, they took what little a node had, and 38 of 50 ordinary writes failed. Their slots now follow the same signal as the window.
- **That slow accepting could just go.** Four thousand handshakes at once stopped the nodes for 5 s, and logs lost their leaders.
- **That 64 idle connections to a peer were plenty.** Under a flood of small forwarded writes, dialling the rest again and again took a quarter of the CPU.
- **That reading bodies to throw them away was the cost of a JSON flood.** It was 5% of the CPU.
- **That the flooder and the measuring client could share a process.** Seconds of what looked like the nodes' delay were the flooder's own handshakes.
