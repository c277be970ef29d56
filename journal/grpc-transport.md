# gRPC on grpc-go's transport, with the same handlers

**The problem.** Plain gRPC calls went through connect-go on net/http, whose HTTP/2 server passes each frame between several goroutines. `bench --via grpc` failed at the full load.
[An earlier trial](edge-servers.md) chose grpc-go. But the client port has many rules (tokens, addressees, budgets, limits, errors, metrics), and all of them are HTTP handlers.

**The decision.** `internal/gateway/grpcserver` uses grpc-go only as a transport, and gives each call to the port's own `http.Handler` as an HTTP/2 request.
So no rule is written twice, and `twinsurge edge` can pass a call on with a plain reverse proxy. `TestBothServersGiveTheSameGRPCAnswers` compares the headers, bodies and trailers of 22 requests under the two servers.

Handlers of grpc-go's own for the busy methods were not built. By the profiles below they would save connect-go's part, about a tenth of a unary call and less on a stream, and would need every rule again.

**Not shown: the full load on 10 cores.** Only four cores of a machine with a load average of 70 to 240 were to be had. At scale 0.3, with the nodes on three of them and the load on one, neither the old build nor the new settled.

## What each change gains

[The trial](grpc-transport/trial_test.go.txt) is a test file for `internal/gateway`. One gateway with made-up logs and windows has two cores, and a grpc-go client in another process has two more.
The client gives it a node's share of the full load: 33 connections with 4,125 single reads a second, or with 660 sends of 500 events. A run lasts 3 s, and variants took turns.
Each entry is the server's µs of CPU for a call, in each run. The machine was about half as fast as in the earlier trial, and runs differ by up to a half.

| | net/http | grpc-go |
|---|---|---|
| Reads on a stream | 143, 141, 147 | 104, 109, 111 |
| Sends on a stream | 456, 464, 477 | 365, 392, 402 |
| Unary reads | 220, 250, 240 | 162, 167, 163 |
| Unary sends | 648, 562, 624 | 523, 482, 550 |

| further change | before | after |
|---|---|---|
| A stream's single reads join the port's batches, with no goroutine | 123, 104, 121, 113, 117, 74 | 89, 101, 92, 92, 65, 65 |
| A stream keeps large requests in pooled buffers (sends) | 401, 406 | 383, 405, which is within the noise |
| A call's stack grows in one step | 9% of a unary read's profile | 1% |
| The usual start of an event is read in one step (`BenchmarkDecode500`, best of 25) | 25.7 | 20.3 |

Joining the batches has a price. A read of a cell that the node itself holds now waits for the beat while the port is crowded, so the trial's median went from 1.6 ms to 4.2.

What is left of a read on a stream is spread thin: system calls are a quarter, the scheduler a sixth, and no other function is over 3%.

## On a cluster

Six nodes and the load shared four cores, at `--scale 0.08 --sources 16` for 13 s. The new build also has the fixed limits on reads and the batches, so this is not the transport's gain alone.
Every recount that ended was right. The nodes' CPU was 2.5 to 2.8 cores in both builds, which was all that they could get.

| single read's p99, ms | before | after |
|---|---|---|
| `--via grpc` | 1,165; 1,235 | 153; 147 |
| `--via grpc-unary` | 81% failed; no result | 168; 338 |

In a profile at that load, the transport was 7% of the nodes' CPU. Most of the gap to the Go client was forwarding between nodes.

## What gained nothing

- **Reading sockets on a timer**, with `SO_RCVLOWAT` to keep epoll quiet ([patch](patches/poll-busy-sockets.patch)). With two threads, a read on a stream took 103 and 101 µs without it, 88 and 80 at every 2.5 ms, and 84 and 64 at every 5 ms.
  With one thread it took 71 and 51, against 70 and 66, and 49 and 66. It added 2 to 3 ms.
- **Reading just before each batch** ([patch](patches/read-on-the-beat.patch)) was expected to keep that gain without the wait. It took 94, 88, 71 and 75 µs against 92, 92, 65 and 65, and added 1 ms.
- **Parsing a cell's hex digits eight at a time** took a send's decoding from 20.3 µs to 19.0, and did nothing for JSON.

## Which connections grpc-go gets

grpc-go answers anything but gRPC with 415, so sorting by the first call's content type would break every proxy that mixes gRPC and REST. A connection therefore goes to grpc-go only if its first call also
has the `User-Agent` of a gRPC library, and none of the headers that proxies add. Every other stays with net/http, and works as before at the old cost. That includes Connect's Go client, whose HTTP client a program may also use for REST.
A proxy that mixes calls and adds no such header is the one case that breaks.

## Where grpc-go differs, and what was done

| grpc-go | here |
|---|---|
| `RecvMsg` keeps a whole message before anyone is charged, and words its own errors | The body is read in pieces, by exported methods of grpc-go's internal stream. An upgrade that drops those fails every test of the package |
| It keeps a window for each stream, and has no limit for the connection | A stream is charged for its own window. A small unary request is read first, so that quick calls are not |
| `SendMsg` queues a message and returns | Buffers are counted until grpc-go gives them back, and a write waits while many are out |
| It can't reset a stream that has unsent messages | A client that leaves answers untaken past the time limit loses its connection, and not just the stream |
| It refuses an unknown compression itself | gzip and deflate reach the handler. Any other gets the same code, but grpc-go's message and no reason |
| It can't answer in plain HTTP | A 404 or 401 becomes the code that a client would have made of it, with the node's message |
| It clears the connection's deadlines after its handshake | That call is ignored. The first version lost its write deadline so, and `TestAConnectionThatTakesNoBytesIsClosed` found it |

## Real clients

grpcio 1.86, grpc-java 1.85 and grpc-js made unary calls, large sends, bad and oversized requests, both streams and a watch, with TLS and a token and without. grpcio also tried compression, deadlines,
health, reflection, a bad token, 75 s of idling before its first call, and nginx 1.22's `grpc_pass`. For grpcio and grpc-js, whose runs were compared with the earlier build's, only the message for an unknown method had changed.
Envoy and HAProxy were not tried.
