# Refusing before it is too late

The lines, the doorman and the damper named here have since become [one admission control](admission.md). The collapses that they answered are its tests.

**The problem.** Six nodes on two shared cores, offered 1.5M events/s for 30 s, fell to almost no acks and stayed there:
22 leaderships given up, checkpoints 46 s old, and no recovery 35 s after the load had dropped to 100k.

Every figure is from one run on a 32-core machine with a load average of 50 to 150. A node "on one core" was pinned
to its own with `GOMAXPROCS=1`, but other programs took a fifth to a half of it.

## Four causes

| cause | what answers it |
|---|---|
| A shard took all that came until it heard of a lag of 1 s, by when it had taken many seconds of work. | `ingest/throttle.go` accepts a multiple of the recent rate, which falls as the delay grows. |
| Go shares the CPU equally among goroutines, so thousands of handlers starved the logs' heartbeats. | `gateway/turn.go` parks requests in lines, with one turn a core. A line that stands for a second sends away whoever has waited 200 ms, before the body is decoded. |
| With no leader, each waiting request carried its events to all three replicas ten times a second, which kept there from being one. This is why it didn't end. | `gateway/rebuff.go` lets one refusal answer for all requests for 50 ms. |
| Refusing a small request costs about as much as serving it, so quick retries are a load of their own. | `gateway/damper.go` holds refusals when they are many, and slows new connections. `Retry-After` grows when even refusing is slow. The client keeps few requests out ([its window](client-overload.md)). |

A stall of the machine is not an overload, so both queues measure how long they have stood in beats and turns, not by the clock.

## What it does now

| nodes | load | taken | leaderships lost | oldest checkpoint |
|---|---|---|---|---|
| one core each | 8M events/s offered by 12 clients a region | 2.6M to 3.7M/s | 0 | 8 s |
| one core each | 1,500 JSON senders of 1,000 events that ignore `Retry-After` | 670k to 850k/s | 0 | 12 s |
| one core each | 3,000 readers of single cells | 12k to 19k/s | 0 | 8 s |
| one core each | 1,500 readers of 300 cells | 280k to 300k cells/s (330k with 9 readers) | 0 | 6 s |
| two cores for all six | 1.5M/s offered by 12 clients a region | 480k to 780k/s | 8 | 10 s |

No answer was wrong. In the first row, freshness and ack times were back to what they had been within 20 s, and the largest node
held 1.8 GiB. Checkpoint ages are from a sample every 5 s, so up to that much too low. A drain after a cut of 40 s at scale 0.1 refused nothing.

## The throttle's numbers

They come from a fluid model, in which news of a lag takes 500 ms; `throttle_test.go` is one like it. At 32 MB/s of capacity and three times that offered:

| multiple when calm | averaged over | after an overload | share of capacity taken | worst lag |
|---|---|---|---|---|
| 4 (the first version, e015e2b) | 2 s | the same | 0.80 | 3.5 s |
| 3 | 4 s | the same | 0.90 | 2.5 s |
| 3, easing from 250 ms | 4 s | 1.5 for 10 s | 0.97 | 1.2 s |
| **3, easing from 400 ms** | **4 s** | **1.5 for 10 s** | 0.92 | 1.4 s |

The third is best in the model, but holds senders back from a delay of 500 ms, which a draining backlog or slow disks can cause
without any overload. The chosen one does so from 670 ms. The price of any of them is a ramp: a cold shard starts at 3 MB/s, about 300k events/s.
In the model a jump from nothing to 16 MB/s has 22 MB refused on the way; 4 MB/s, doubling every 5 s, has none.

## Wrong guesses

- **That peers' reads could share the clients' line.** A read that one node had let in was refused by the next, and its work
  wasted: 45k to 95k cells/s under a flood, and a leadership lost. With a line of their own, 340k to 500k.
- **That a timer for each waiter is cheap.** On a starved node 781 of them were waiting to run at once.
- **That bounding events bounds requests.** With 12 clients a region the two-core cluster still collapsed, to no acks at all, and
  only after the load had dropped: the batches were small again, so a window held many more requests, each retried by itself. A request now counts as at least 4,096 events.
- **That the twin's traffic could always go first.** A flood in the west starved the east's own senders. A fixed ration didn't help
  a region whose capacity was below it (21k to 32k of 40k events/s acknowledged; 20k of those were the west's). Pacing the twin like our own
  senders, but easing off 300 ms sooner, gave 39k to 43k. The weaker region is partial until the flood's backlog has drained.
- **That the last round of checkpoints predicts the next.** As an overload began, a copy reached 23 s. A node that is 750 ms behind now starts them after half the interval.
- **That slowing new connections after any refusal would do.** By the first refusal they were all open. It now goes by the requests in flight.

## A flood that outruns the twin

At full size `paused-owner` was never steady again. Its series shows two things.

- **The watermark went on ageing after the overload**, to 13.5 s, and was not level until 15 to 25 s after it. Each region paced itself by its own ranges only. So the healthy one took more than the one with the
  frozen node could count, and that part of the overload waited in the log, where nobody sheds it, instead of at the edge.
- **Later intervals missed only the single reads' gate**, with 20.4 and 26.1 ms, as did the interval before the overload. Recovery counts from the last miss, so it can't hold until the steady gate has some slack.

With all nodes on the same three cores neither region is the weaker, and recovery took 10 s, with three nodes a region and with four. So the east was pinned to one core and the west to two:
`bench --scenario paused-owner --scale 0.03 --fill 1m --settle 5s --seed 3 --overload 5000000`, one run each.

| | oldest watermark | steady again in |
|---|---|---|
| before | 45 s | 55 s |
| `shard/leash.go`, never below 2 MiB/s a shard | 23 s | 25 s |
| **never below 1 MiB/s** | 21 s | 25 s |
| the same, with the overload after 90 s instead of 10 | 24 s | 30 s |

While a linked twin is 2 s further behind than it has been, a shard takes at most twice its average of five minutes. Holding it to what the twin merges would be tighter, but then a sick twin could stop
a healthy region. The backlog that remains is, we think, from the seconds before the leash holds, and from its floor, which is about all that one core can count. In the last run a checkpoint reached 17 s.
A twin can also answer and merge nothing, with full disks or in a one-way cut, just when its senders come over. After 5 s of that the leash lets go; the runs above were made before this rule.

Two guesses were wrong. The plan did not change after the overload, so the planner was not rebalancing on its rates. And memory took 30 s to come back in the runs that were steady after 10.

## An outage that fed itself

An outside check added two nodes on a machine that left each about a quarter of a core, and both regions took almost nothing for five minutes. It ended when the check's plain HTTP clients,
which hung up after 6 s and came back, were stopped. We could repeat it: eight nodes on two cores, steady at 40,000 events/s and 1,000 such requests a second, and then 15 s of busy loops beside them.

The lines never saw an overload, since little of the work was in a turn. It was requests going from peer to peer in search of a leader or a lease, and dialling again after each timeout. Our first idea was to
search less while a log has no leader, but the profile had reads and multipliers doing as much of it as sends. What they share is the symptom: a goroutine waits long to run. So `gateway/doorman.go` measures that wait,
and while it stays over 40 ms halves the number of requests let in.

| two runs each, in turn | after the busy loops end |
|---|---|
| Before (0e187e9) | Not recovered when the runs ended, 30 and 45 s later: 0 to 35,000 events/s, and a watermark 10 to 40 s old |
| With the doorman | Level within 5 s |

## What held the memory

`paused-owner` at scale 0.1 peaked at 21 GiB on 32 cores, where four copies of the state are 4.5 before the overload. Heap profiles showed three things, and Go's collector doubled each.

- **Events that no checkpoint held yet**, 16 bytes each, up to 1 GiB on any node however small. They now lie outside the heap (`e184dc5`). A checkpoint starts early once they are a tenth of the node's
  ranges, and ranges stop following at a fifth: at least 192 MiB, and at most that 1 GiB (`cdd7cfb`). In an overload, a drain or a fill, checkpoints may therefore come every 3 s.
- **The feed's cache**, 16 MiB a shard and more, since a small entry could sit in a large borrowed buffer. With three nodes it filled only in a rush, and stayed. Such a region now has none (`9459e63`).
- **A spare buffer for each core**, of megabytes, in `sync.Pool`s. They are now one stack (the same commit). With the cache that took a node's live heap in an overload from 317 to 194 MB, at `GOMAXPROCS=32`.

`bench --scale 0.1 --scenario paused-owner --seed 1`, one run each. Every gate held, and no answer was wrong.

| | nodes' cores | most taken in 10 s | after the fill | peak, of 12.8 GiB |
|---|---|--:|--:|--:|
| the first change | 3 | 2.0M/s | 8.2 GiB | 10.6 GiB |
| and most of the second | 8, with the senders | 5.1M/s | 7.2 | 12.1 |
| all three | 7, with the senders, and `GOMAXPROCS=32` | 6.2M/s | 7.2 | 10.7 |

What is left follows the events that were really taken: in the last run they left each copy at 1.48 GiB, from 1.11. So more cores mean more memory, and 32 were not tried again.

## What it doesn't do

- A sender of tiny requests that never waits for an answer can still take a node's whole core in being refused. 12,000 single-event
  requests a second, at a one-core node that serves 2,600, got 830 to 2,100 through (5 to 1,000 before connections were slowed) and cost
  5 leaderships; it was over 10 s after the flood. The client as it was before its window still collapses the two-core cluster, where
  a node has a third of a core, and it didn't recover within the run. Both were measured before the doorman.
- Refusals fall on all senders alike, so a polite one waits seconds while another floods.
- Intake follows each range's better replica. The other may fall 3 s behind, and then hands over its leases; a few moved in most runs.
- The watermark passes 2 s at times during an overload, and reads then say that they are partial.
