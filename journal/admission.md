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

## Wrong guesses

- **That fair shares would be enough.** With only those, the ordinary client was no longer refused, but the throttle still ran the region at a lag of 700 ms with every core busy: ack p99 1.6 s, and 132 of 1,201 reads partial.
  So the throttle has a strict curve while it holds a flood back, which stops at 500 ms above the least lag seen. The flooder got more by it, not less: 2.0M events/s against 1.4M.
- **That slow accepting could just go.** Four thousand handshakes at once stopped the nodes for 5 s, and logs lost their leaders.
- **That 64 idle connections to a peer were plenty.** Under a flood of small forwarded writes, dialling the rest again and again took a quarter of the CPU.
- **That the flooder and the measuring client could share a process.** Seconds of what looked like the nodes' delay were the flooder's own handshakes.
