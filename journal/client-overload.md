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
