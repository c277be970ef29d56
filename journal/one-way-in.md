# One way in

**The problem.** Only the Go client was cheap, two engines failed over in two ways, and several tricks had been kept on thin evidence.
The targets were 1.5 times the Go client's server CPU for plain gRPC, twice for JSON, and 0.15 of a core for an idle cluster. **All three are missed.**

What was built (`4bef35f`): streams in the public schema; events packed as they are parsed; and all requests for one leader, replica or owner forwarded in shared calls.

Unless said otherwise, the runs are of `4df1249` with switches ([this patch](one-way-in-trial.patch), whose `trial.sh` has every command), on a 32-core EPYC that ran nothing else.
They last 15 s after `--fill 5s`, with a real disk. Every recount was right. A run with full windows was tried at scale 0.3, but its fill did not end in the four minutes that it had.

## What a plain client costs

Scale 1, with the servers on 12 cores, or 16 for HTTP. Times are p99, in ms. In the runs marked \*, the host kept the machine's cores waiting for over 1% of the time.

| | cores | ack | single read | 300 cells |
|---|---|---|---|---|
| Go client | 7.44\*, 5.45 | 53\*, 37 | 17\*, 7 | 30\*, 13 |
| gRPC streams | 10.95\*, 11.26 | 17,920\*, 86 | failed\*, 44 | 4,224\*, 78 |
| and the client's window fixed, so that it sends no pings | 10.34\* | 72\* | 33\* | 57\* |
| and sockets polled on a beat | 10.70\*, 10.58\* | 111\*, 84\* | 69\*, 46\* | 101\*, 74\* |
| gRPC calls | 11.75\* | failed | failed | failed |
| HTTP | 12.48\*, 11.60 | 68\*, 47 | 37\*, 21 | 54\*, 24 |
| and sockets polled on a beat | 11.37\*, 10.81\* | 57\*, 51\* | 33\*, 23\* | 35\*, 28\* |

At scale 0.3, side by side on 4, 4 and 5 cores, Go took 2.12, gRPC 3.93 with acks 2.4 s late, and HTTP 4.50 with single reads at 39 ms. On the beat they took 2.42, 3.93 (acks at 317 ms) and 4.46.
gRPC fills its cores at both scales, so its true cost may be higher.

The profiles of the unmarked runs, in CPU-seconds of one region over 14 s:

| | Go client | gRPC | HTTP |
|---|--:|--:|--:|
| Counting, logs, checkpoints | 25.0 | 28.3 | 28.8 |
| Look-ups | 1.5 | 2.2 | 1.7 |
| Decoding and checking | 0.9 | 2.5 | 4.0 |
| Encoding answers (for express, with their writes) | 1.4 | 1.5 | 0.9 |
| Admission, searches and the rest of the gateway | 1.3 | 4.0 | 3.6 |
| Forwarding, both ends | 0.4 | 4.7 | 5.7 |
| `net/http`, Connect and the streams' workers | 0.6 | 10.4 | 11.8 |
| Socket calls | 1.2 | 7.7 | 4.9 |
| The scheduler | 1.9 | 7.0 | 7.5 |
| The collector and the rest | 1.4 | 2.3 | 3.2 |
| All | 35.6 | 70.6 | 72.2 |

**The wrong guess** was that forwarding was the cost. It is now an eighth of the difference. A reader asks once in 8 ms and must have its answer in 20, so no two of its messages can share a packet.
Go's HTTP/2 server hands each one between five goroutines, and grpc-go's client answers each answer with a ping. So a stream costs as much as HTTP/1.1 does.

| option | |
|---|---|
| Poll busy sockets every 2 ms, in place of the runtime | 5 to 9% at scale 1, nothing at 0.3, and no gate came nearer. Not worth 300 lines of `epoll` |
| Hold back the answers to pings | Not built. The most that it could save is the fixed window's 8%, which a client can have by an option |
| Hold plain writes for the 50 ms beat | Not built. The first row bounds its gain at 5%, for 30 ms on the ack |
| grpc-go's server | Not built. It was [a sixth cheaper for a message](api-transport.md#the-transport), and needs a port of its own |
| An HTTP/2 server of our own, on one goroutine | Not built. It is the only one that could come near 1.5: that needs 17 of the 25 s in the three rows of transport |

## One failover engine

The client's race and the gateway's search did the same job, each with its own way to tell a frozen node from a busy one. Both now use `internal/route` (`49cf9c0`).
The client's race, its probes, its hedges and express's second try over HTTP are gone. The engine alone saved no lines; with the hedges, it is about 90 fewer.

The plan was that **only the outermost caller retries**. Within the client that holds, but for a read whose shared call failed, which is asked once more by itself.
It was also built for the gateway (`ONCE` in the patch), which then asks each node once for a Go client. Side by side at scale 0.1, on four cores of a busy Xeon, in ms:

| | the gateway keeps searching | only the client retries |
|---|---|---|
| A node killed: the longest pause | 1,830, 1,971 | 2,138, 2,176 |
| the same: fresh p99 | 362, 598 | 701, 797 |
| A node frozen: the longest pause | 2,253, 2,240 | 2,150, 2,278 |
| the same: fresh p99 | 285, 413 | 419, 541 |

The CPU was the same. The likely reason is that a gateway looks again within 100 ms and has the events in hand, where a client backs off for up to 250. So the gateway still waits for a leader or a lease.
The two don't multiply: while a node answers probes, the client sends it nothing twice, and turns to another at most once a second.

## Which tricks still show

The Go client at scale 1, two clusters at a time on 8 cores each. All rows but the last have the hedges. One run of the first row had acks at 1.1 s, while the host was busy.

| | cores | single read p99, ms | |
|---|---|---|---|
| As it was | 6.61, 5.94, 6.12, 6.21 | 16, 20, 16, 23 | |
| Calls over HTTP/1.1, in place of express | 7.12, 6.25 | 37, 26 | |
| The public streams, in place of express | 6.14, 6.13 | 16, 20 | express stays |
| Go's own socket calls, in place of raw ones | 5.78, 6.27 | 18, 16 | the raw ones went, and came back |
| No hedged reads | 5.60, 5.77, 5.90, 6.01 | 21, 16, 12, 15 | they went |

**Hedges** cost 6% and shortened no tail. They had been made for [hosts that stall](read-tail.md), which no gate asks us to hide. A frozen node now holds a read for 300 ms, until it is suspected.

**Raw socket calls** didn't show on the Xeon at scale 0.1 without reads either: four runs each took 0.640 cores on average with them and 0.645 without; idle, 0.207 and 0.210.
But [they do at scale 0.3 with reads](cost-of-an-event.md#the-tricks-that-gained-little).

**Express** doesn't show against the streams at the full load, but it does below. On the Xeon, scale 0.1 took 0.97 and 0.96 cores against 0.99 and 1.02, side by side; scale 0.3 took 1.86 and 1.84 against 2.15 and 2.36, in turn.
Nodes also forward reads by it, and giving up a call closes its connection, where a stream would need its own way to notice a cut. The trial's stream client had none. It is a close call.

Python uses the streams, and gains nothing itself: the interpreter is its limit.

## The Kafka source on a stream

[This patch](kafka-streams-trial.patch) sends the source's records on one public stream to one node, with the events spelled out (`TRIAL=plain`) or packed (`TRIAL=packed`).
`TestKafkaSourceRate` read 3 million JSON records in each way in turn, three times, on nine cores that were busy with other work. Every recount was right. The figures are thousands of records:

| | a second | for each CPU-second of the source | of the nodes |
|---|---|---|---|
| The Go client | 164, 134, 148 | 326, 260, 285 | 492, 327, 412 |
| A stream | 147, 164, 173 | 282, 264, 269 | 398, 401, 442 |
| A stream, packed | 155, 173, 155 | 301, 245, 303 | 464, 443, 430 |

The ways differ by less than equal runs do. A stream saves the cost of a request, and a source that is busy has thousands of records in each.

So **the source stays with the Go client**. On a stream it would need a second way to fail over: the trial's waits 6 s for a frozen node, where the client waits 0.3, and never turns to the twin.
What that gives up is a cluster behind one address, since the client must reach the URLs that the nodes advertise.

## An idle cluster

| | cores |
|---|---|
| `c3c671e`, on 8 cores | 0.207, 0.207 |
| `4df1249`, on 8 cores; on one | 0.222, 0.228; 0.176 |

The oldest multiplier watermark in 200 reads was 0.33 to 0.42 s, for both. Since `c3c671e`, prices have gone through the log and etcd has had a process of its own, which takes about 0.025.

Over half of an idle node's garbage was the feed's lists of parts, made for every range ten times a second. Side by side on one Xeon core each, making less of it took 0.191 cores to 0.163.
Closing an idle log's time every 200 ms in place of 100 then gave 0.153. That wasn't kept: a healthy range would look as if it lagged, and an election timeout would be two missed entries.

What is left is some 2,200 wake-ups a second, at about 100 µs each. Before that change, the logs' ticks had 14% of a node's profile, the feed 18%, messages 15%, reports and planning 11%, the collector 12% and the scheduler 6%.
To go much lower, an idle log would have to close time without an entry, and its ranges learn of it without being visited.
