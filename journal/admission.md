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

## Wrong guesses

- **That fair shares would be enough.** With only those, the ordinary client was no longer refused, but the throttle still ran the region at a lag of 700 ms with every core busy: ack p99 1.6 s, and 132 of 1,201 reads partial.
  So the throttle has a strict curve while it holds a flood back, which stops at 500 ms above the least lag seen. The flooder got more by it, not less: 2.0M events/s against 1.4M.
- **That the lag shows an overload in time.** A flood into one cell had no lag at all, and then 1.5 s of it, every 7 s: its range had stopped for a checkpoint, and 9 to 53 of 250 reads were partial. A node now
  says that it is strained at half of its limit on unsaved events. The limit rose by half, so that the twin, which hears no such thing from us, has room too.
- **That recent use tells who floods.** While a lag is made up the flooder gets nothing, and within a second a large steady sender had had more, and was refused in its place. So a shard also remembers whom it has refused.
- **That half of the cores is a safe bound on recounts.** On a machine with a load average of 190, they took what little a node had, and 38 of 50 ordinary writes failed. Their slots now follow the same signal as the window.
- **That slow accepting could just go.** Four thousand handshakes at once stopped the nodes for 5 s, and logs lost their leaders.
- **That 64 idle connections to a peer were plenty.** Under a flood of small forwarded writes, dialling the rest again and again took a quarter of the CPU.
- **That the flooder and the measuring client could share a process.** Seconds of what looked like the nodes' delay were the flooder's own handshakes.
