# The edge

**The problem.** A single read over plain HTTP cost the nodes about 106 µs, against 13 µs by the Go client. The excess was a wake-up, a search and
a share of a quorum round for each request. A flood of plain reads also took the senders' connections and CPU. The target was 45 µs at 25,000 reads a second.

**The decision.** A node's gateway is its edge, in the node's process. It already routed, packed and forwarded, so only batches of single reads and
a read port were added. `twinsurge edge` runs the same port in front of calls to the nodes. **The target is missed:** a read costs 44 to 71 µs, about half of what it did.

## How it was measured

An open-loop generator made 12,500 single reads a second of one region's three nodes, which is the full load's rate for each node. Half were prices, all of the
region's own, and the cells were empty. It used 600 connections without TLS. A figure is the nodes' CPU above idle, divided by the reads, over 6 s.
The machine was shared and its speed moved by half within minutes, so **compare only within a line**. The full load on 10 cores was not run.

| compared in turn, in µs a read | |
|---|---|
| Before; with batches from the loop, and a call for each node and kind | 174; 101, 115 |
| That; with one call for a node's windows and prices | 116; 106, 112 |
| Before; as merged, on three shared cores | 120, 130, 101; 67, 64, 70 |
| As merged, at the machine's quietest | 54, 44 |
| Before; as merged; behind a child edge, with one core for each node and its child | 92, 85, 86; 56, 60, 53; 97, 99, 86 |
| As merged; through one `twinsurge edge` with one thread, whose CPU is counted | 64, 70; 71, 66 |
| As merged; with one thread for each node | 60; 45 |
| Only windows; only prices | 44; 83 |
| Three times the rate | 43 |
| A beat of 5 ms; of 10 ms | 54, 44; 39, 39 |

Batches doubled the median latency, from 2.5 to 5 ms, and left the p99 at 10 to 15 ms. A child process gave back the whole gain on one core, so there is none.
The loop and the batches were not timed apart.

What is left is about 9 µs to write the answer, 4 to read the request, and 8 for allocation and collection. Most of the rest is paid once a beat:
two calls to other nodes, two rounds of confirmation, and the threads that those wake. So the cost of a read falls as the rate rises.

## Batches

`fastpath` lends a connection that repeats single reads to one loop, which polls its own epoll set on the beat. Go can't be told to stop watching a socket, so the
descriptor is duplicated and the original closed. TLS survives, since it treats a timeout as temporary. The loop handles only a request whose header is that
of one which the doors have just passed, and only an ordinary answer. Anything else goes back, unread, to the usual handlers, so errors are worded in one place.

Not kept:

- **A beat of 10 ms** meets the target, but took the p99 of an otherwise idle cluster from 10 to 15 ms, against a gate of 20. It is `route.ReadGap`.
- **Holding all prices until 1.5 or 2 ms after the beat**, so that one round confirms them: 78, 71 and 79, 77 µs against 78, 81, and 1 ms more latency.

## The read port in a flood

The first guess was that a limit on connections would do. It didn't: with 4,096 a node, each refused after half a second, refusals alone took about a core.
A read at the read port now rejoins the queue for up to 5 s before it is refused. There is no separate limit on cells in flight: a read waits for admission before its
body is read, and request memory bounds those that are admitted.

| ten times the reads over HTTP | refused after 0.5 s | after 5 s |
|---|---|---|
| `bench --scenario flood`, scale 0.12 on 2 cores that were 73 to 75% busy: events acknowledged in 1 s | 77.5% | 96.6%, 96.3% |
| Scale 0.33 on 3 cores, flooded from 12,000 connections by another process: ack p99 | 5.1 s | 1.2 s |

The cost is that more reads failed from 5 s after the flood: 441 and 14, against 1. Watermarks reached 2.4 to 3.8 s during it either way.

## `twinsurge edge`

| option | why it was or wasn't taken |
|---|---|
| A Go client with the edge's token, as first drafted | Callers would read with that token unless the edge checked theirs. The client also retries, and judges `partial` by its own clock |
| A gateway with no replicas, on the peer ports | A sidecar would need a node's certificate, and its clock would choose windows and judge ages |
| **The node's port, calling the public API with each caller's token** | Taken. The edge has no authority, and the nodes word every error |

Without tokens, the edge must name each caller's address. Trusting loopback was rejected, since a local proxy would pass on anyone's header. The node's key comes from its peer port.

`chaos --edges` passed 3 minutes of mixed faults. It found that a send failed when the edge gave up on a node in a stampede; a send now goes on to another.
Two runs with stampedes then had partial and stale answers, at nodes as well as edges, but no wrong ones. The machine was stalling, and the edges, which run in the
process of `chaos`, refused the stampede at once and so kept it spinning. The same seed without edges passed. An edge now lets such reads wait.
After that, `chaos --seed 3 --edges --duration 2m --faults freeze,kill,cut,stampede,slow_disk` still had one violation, which is not explained. As a stampede began, a read of 33 multipliers
straight at a node took 1.6 s, and gave a partial price of the other region. Such a read uses neither batches nor an edge.

## Known gaps

- An edge packs only events without a product or signal quickly, since its numbers for those could be out of date.
- Its reads of many cells go to any one node, and all its calls use the client port.
- An edge without `--certs` decodes a stranger's request before a node refuses it, so a malformed one gets 400 in place of 401.

## Two things that were seen once, and not traced

- `chaos --seed 3 --edges`, on a machine with far more work than cores, found one read of 33 multipliers that was partial during a stampede. The read went straight to a node.
- In a heavy overload of e967de65, before these changes, one send was refused because the region's log "must be rebuilt". No log of any of the six nodes shows that stage, or any new life after the founding.
  Many other clusters ran on that machine, so a plain sender may have reached one of those at a reused port. That is a guess.
