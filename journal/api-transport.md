# What a request costs, and what carries it

**The problem.** The standard load is 4,000 sends and 25,000 single reads a second, and the goal for everything is 12 cores.
At 200 µs a call, the calls alone would take half of that.

All figures are from a 32-core virtual machine that had much other work. They are CPU time, and rough.

## The transport

[trial.go](api-transport/trial.go) answers calls at a fixed rate, over four connections, in a process that does nothing else.
This is the server's CPU for one call, in µs: the range of three runs, and one run at 20,000.

| | 700/s of 5 KB | 4,000/s, small | 20,000/s, small |
|---|---|---|---|
| Connect over HTTP/1.1 | 404-467 | 185-207 | 97 |
| Connect's gRPC over HTTP/2 | 642-736 | 273-330 | 133 |
| Connect, one long stream each way | 358-464 | 165-194 | 88 |
| grpc-go, unary | 508-529 | 175-238 | 78 |
| grpc-go, one long stream each way | 546-593 | 191-215 | 73 |

**The wrong guess** was that framing and headers were the cost, and that a stream would be several times cheaper. The best row is under twice as good as
the worst, while the rate changes the cost by about five times. That points at waking threads, which a stream needs for each message too.
So at first there was no stream for sends or reads ([there is now](#a-stream-after-all)), and Connect stays: it serves gRPC beside REST, the console and the metrics from one `net/http` server.

## Fewer calls

What is left is to make fewer calls. `internal/platform/gather` lets overlapping questions share one: between nodes (every 2 ms, or 20 ms across regions), and in the
client for single reads (5 ms, or 20 ms for the other region's multipliers; d07c994). Someone who asks alone never waits.

Cores over all six nodes, from `twinsurge bench --scale 0.02 --reads 10 --fill 20s --duration 15s`, which is a fifth of the standard reads. Two runs each, in turn, at a load average of 40 to 70:

| | cores | single read p99, ms |
|---|---|---|
| no reads | 2.83, 3.16 | |
| each single read a call | 3.73, 5.19 | 80, 18 |
| shared | 3.29, 4.34 | 50, 32 |
| shared, and the client on HTTP/1.1 | 3.30, 3.62 | 51, 23 |

Sharing was cheaper in both rounds, but the rounds differ by as much as the rows do, and the latencies are mostly the machine's. The count of calls is firmer: at two fifths of the standard reads,
a node that was due about 42,000 single reads took 13,000 read calls, the 300-cell reads among them. The number of calls levels off as the load grows. The price is up to 5 ms on a read,
and the gain needs readers that share a `Client`: 25,000 separate callers would still pay for a call each. HTTP/1.1 in the client didn't win clearly, and needs a connection for each call in flight, so at that time the client stayed on HTTP/2.

Between nodes it is HTTP/1.1. It is cheaper in the table above, and a call that is given up takes its connection with it, so nothing queues behind one that a cut has swallowed.

Two first versions would have fed an overload. Shared reads fell back to single calls after 300 ms, which multiplies the calls just when a node is slow; now the node gives up on the one slow cell (`patience_ms`).
And a send that waited on a slow leader was repeated to both followers ten times a second; now that is twice a second, unless the leader fails a probe.

## A stream after all

Sharing does nothing for sources that each have a client, and in their profile 30% of all CPU went on HTTP calls, of which a sixth was the gateway's own work.
Once all clients [sent on one beat](wake-ups.md#one-beat-for-all-senders), a request no longer had a wake-up to itself, and what carries it began to matter.

`internal/express` puts the same messages on an upgraded connection, one call at a time, behind a [5-byte head](../docs/formats/express.md). Each end does all of a call on one goroutine.
Libraries were tried in its place, in the whole system (`7ed2698`): five clusters at once on 6 cores each, rotated, at scale 0.1 with `--fill 20s`, on a busy host. In thousands of events per CPU-second:

| | a client per source | a shared client, with reads |
|---|---|---|
| Connect over HTTP/1.1, as before | 98, 122, 116 | 137, 118, 122 |
| Connect, one long stream each way | 102, 121, 124 | 131, 122, 122 |
| drpc, a call for each call | 116, 129, 124 | 142, 122, 127 |
| drpc, one long stream each way | 125, 152, 145 | 157, 142, 150 |
| express | 139, 159, 156 | 160, 143, 154 |

The libraries' calls get under half of the gain, presumably because they pass each one between goroutines. A drpc stream gets most of it, and is a fair choice too. But used so, it replaces only the head and the
noticing of a caller that has gone: the upgrade, the pool, the methods and the refusals would stay. And it takes in a whole message before the gateway can charge it to the budget or check its token.

It is only ever a short cut. A call that finds no connection free goes over HTTP while one is dialled, and so does one whose connection breaks. So a first call waits for no upgrade, a proxy that refuses one costs only speed,
and a slow node still gets no more than 16 such connections from a client. Calls pass the same door as any other, with the token checked each time. Calls between nodes stay on Connect: they were about 4% of the CPU with reads.

## Inside the node

`go test ./internal/gateway -bench Requests -cpu 1`, best of three. It leaves out the client's socket, the log and the windows.

| request | µs | forwarded, both nodes |
|---|---|---|
| 500 packed events | 28 | 145 |
| 500 events as protobuf messages | 267 | |
| 500 events as JSON | 364 | |
| one cell; one multiplier | 10; 8 | |
| 300 cells | 664 | 1,481 |
| 300 cells as JSON | 1,666 | |

With protojson alone, the two JSON rows were 2,495 and 13,106 (one run). So events and cells have a short cut (e4a949a), which hands anything unusual back to protojson, and is fuzzed against it.
REST is routed by grpc-gateway's mux from the schema's annotations. Its generated handlers weren't used: they wrap each streamed object in an envelope, and can't say which event was bad.

## Failing over

Seen once with a plain HTTP client on an idle cluster of six:

| fault | what a reader saw |
|---|---|
| A cut | `not_owner` after 0.66 s for the first 2.5 s, then in 3 to 6 ms |
| The heal | The multiplier again within 0.4 s |
| The publisher frozen; killed | One read waited 2.1 to 2.2 s; 2.0 s. None failed, at any node of either region. |
| The same, reading windows | The slowest read took 157 ms; 11 ms. The oldest watermark was 1.0 s; 1.1 s. |

A refusal at once needs two signs: probes of the twin's replicas fail, and our own watermark for it is old. Probes alone lag a heal, and would refuse a client that had just seen `partial` turn false.
