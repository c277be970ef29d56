# Where an overload waits

**The problem.** Six nodes on two shared cores, offered 2.5M events/s for 30 s, stopped working and stayed stopped after
the load had dropped to 100k. The client let its whole buffer out at once, 2M events a region. They waited in the nodes
until requests timed out and were sent again, and taking in the copies starved the logs' heartbeats.

**The change.** Each node's lane in the client now has a window of unanswered events, from 32k to 1M. It halves on an answer that
takes over twice the client's patience (600 ms) or says `overloaded`, and grows on quick ones. Retries keep their place in it.

One run each, with the same nodes (`taskset` to two cores of a busy machine), of
`bench --east … --west … --scale 0.05 --fill 5s --settle 2s --reads 0 --steps 1,25,25,25,1,1 --duration 60s`:

| | acknowledged a second, after the first 5 s of overload | leaderships given up | 20 s after the overload |
|---|---|---|---|
| no window | 0 to 73k | 30 | next to nothing acknowledged; watermark 48 s old |
| window | 730k to 1.2M | 9 | steady; `wrong` = 0 |

**What it doesn't do.** It protects a cluster only from this library, and the least window times a great many clients is
still a lot. The nodes [defend themselves](overload.md) too. It also softens the benchmark's `paused-owner`, whose overload now
mostly waits in the clients: the cluster is saturated, but not flooded.

## When its region is down

At full size, senders that had failed over got a tenth to a third of their rate through, and we blamed the long link. It happens with no link at all. In these runs, one each, the east is killed and only two of its three nodes
return, under `bench --east … --west … --scale 0.2 --reads 1.5` on two cores. The figures are for the 20 s in which the east is up but takes nothing.

| | acknowledged, of 400k a second | ack p99 |
|---|---|---|
| before | 204k to 224k, nearly all the west's own | 21 s, and then shed |
| scouts are spare copies | 354k to 477k | 2.7 to 5.6 s |
| and stuck reads rest for up to 5 s | 396k to 408k | 0.4 to 0.5 s |
| **for up to 2 s** | 389k to 412k | 0.4 to 1.5 s |

- **The writes that tried the way home held the window.** Twice a second, for each shard, a real request went home, where a node without a leader kept it for seconds. A few of those filled the window, and
  each halved it. Now a copy of one piece goes instead, and no write waits for it.
- **Failing reads took the sender's CPU.** Each was retried five times a second until it gave up, and thousands were open. Those that have failed for 2 s now rest longer the more there are.
  The limit is 2 s and not 5, so that they notice the region's return sooner. The sender's two cores were full in every run all the same.
