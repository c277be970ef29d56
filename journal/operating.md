# Operating it: restarts, the console and the connectors

## A rolling restart under load

Six nodes on one 32-core machine, which had other work (load average 65 to 90), at commit 8f0814a and one shortly before it. `twinsurge bench --scale 0.1 --fill 1m`
ran against them with its full reads, so the windows held a few minutes and not 15. Each node in turn got SIGTERM, was started again once it had exited, and was
awaited at `/readyz`. The one-node gate asks for a fresh p99 under 2 s, and no multiplier missing for over 3 s.

| run | fresh p99 | longest missing multiplier | longest pause | oldest watermark | price p99 | ack p99 | read p99 | wrong |
|---|---|---|---|---|---|---|---|---|
| 120 s | 618 ms | not printed | not printed | 787 ms | 1,523 ms | 235 ms | 229 ms | 0 |
| 90 s | 662 ms | 138 ms | 717 ms | 790 ms | 1,818 ms | 73 ms | 17 ms | 0 |

The first run's worst acks and reads came in its last 25 s, after the restarts, when a compiler started beside it. Each restart lifts the fresh p99 from about 300 ms to
600 to 770 ms for one 5 s interval, which is over the steady gate. A region's first node stopped in about 4 s, and the next two in 12 s, as each waits for the node before it to have the same prices.
Each was ready 1 to 3 s after its start.

## A rolling upgrade

The status lost a field and gained one in c92d382, and we guessed that this would break a mixed cluster. It doesn't: nodes and commands speak binary protobuf to each other, and only a client's JSON is read strictly.
Six nodes went one by one from that commit's parent to the changes of abaf525 (without 7cdb16b), under `twinsurge bench --scale 0.02`. After each, `status` of both versions said healthy; of 3,357,787 events none was miscounted, and every gate held.
An unknown *type* of message did close its connection, and is now passed over.

## The console

**Both regions in a cut.** A node can't relay to a region that it is cut off from, so the browser must ask both, and that needs CORS. Looking at it showed a hole that was there
already: a body is read as JSON whatever its content type, so any web page could have posted a takeover to a node without tokens, with no preflight. Nodes now refuse every cross-origin call that isn't a read.

**Polling, not the stream.** A stream is no snapshot, is silent about a cell that is refused, and carries a whole zone. What a cut looks like is exactly the refusals, so the map reads a fixed disk of cells.

**The bundle** is 2.2 MB with deck.gl, and is committed and served gzipped, at 645 kB. Its cost to a loaded cluster has not been measured.

## Kafka

With the offset as the seq, the source needs no transactions and no state. Refusals were the awkward part, as the cluster refuses a batch whole: the source halves it until the bad event is alone.
For a backlog that is all too old, that would be two requests a record, so it first asks about the newest event.

A sink that only follows the stream is wrong after a crash: a price that fell while it was down, and then held still, would stay high in the topic for good. So it reads its own topic, and then the prices of those cells.

## Can the tests fail?

Three bugs were planted, and each failed its test: marking offsets before the acknowledgement (the recount fell short), a Python client that remembers no epoch (it returned
the old owner's after a takeover), and the demo's buttons without their check of the origin (another page cut the link).
