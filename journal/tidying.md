# Timings, words and types

## The problem

A reading of `c3c671e` found 197 timing constants, 15 different numbers that each meant "behind", private words with up to five meanings, and placement decided in four places.
Each tail-latency fix had added a number of its own, and nothing said which of them had to move together.

## Timings

Counted by type (named constants that are a `time.Duration` or an `event.Millis`, in the node and the Go client), `c3c671e` has 200. The new features took that to 222.

| | named | of those, beside the code with a number of their own |
|---|--:|--:|
| `c3c671e` | 200 | 200 |
| With the new features, `98b3198` | 222 | 222 |
| Now | 164 | 93 |

`internal/timing` has four numbers from the promises (2 s, 250 ms, 3 s, 5 s), three for how long things are remembered, and derives the rest. "Behind" is a ladder of seven steps, each named for its remedy.
To get there some values moved a little: a backlog starts at 3 s and not 2.5, a replay at 10 s and not 8, a moved range serves within 250 ms and not 300, and the link is silent after 667 ms, not 600 or 700.

**What was left beside the code.** A controller's gains (the throttle, the backlog, background work), measured costs, and formats' limits. They bear on no promise, and in one file they would be a long way from the reasons for them.

**Wrong guess: that equal numbers can share a name.** The first pass replaced every 2 s by `Fresh` and every 5 s by `Stuck`. But two clocks "agree" within 2 s for reasons of their own, and tying that to
freshness would have hidden the reason and changed it by accident one day. So a constant went only where it *meant* the shared one. That is why there are still so many.

## Words

| was | is |
|---|---|
| turn (five meanings) | permit, priority, time slice |
| courtesy; leash; thrifty | background priority; twin limit; under load |
| glance; ballast; stretch | small read; warm-up; pull response |
| Herald; Custodian; shelf; seat | Dispatcher; checkpoint Manager; plan cache; etcd role |
| witness (of a clock); standing (two types) | remote peer; respondents, granted |

Twin, echo, keeper, closed time and stranger stay, as the field has nothing shorter for them.

## Types

The shard's `leader` had grown to 97 methods. Its budgets, its fence for prices and its reconciling of events that both regions took are now types that can't see it, and it has 74.
Shipping and pairing were not split off: a greeting carries something of nearly every part, so they would only have held a pointer back. `quorum.Group` is one protocol, and was left whole.
Streams left the gateway for `gateway/watch`, and failover for `route`.

## Placement

The order in which a log's replicas lead, and which of them feed ranges, were worked out in the shard and the feed. They are now functions of the plan (`plan/roles.go`).
Two decisions stay outside the planner on purpose: a leader whose disk is stuck or full hands over, and a publisher that is late loses its lease. Both are failovers, and must work when there is no planner.
