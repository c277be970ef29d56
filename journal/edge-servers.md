# Which servers the edge should use

**The problem.** The edge serves plain gRPC and HTTP clients, who make 29,250 calls a second at the full load. A prototype had a gRPC server of its own on
`x/net/http2`, which would need limits, fuzzing and upkeep. The rule was to use a well-kept server unless our own saves a quarter of all server CPU at the full load.

**The decision: grpc-go.** A quarter of the 7 cores that the load may use is 1.75 cores, or 60 µs a call; at the goal of 6 cores it is 51 µs.
By medians, the prototype saves 4 to 16 µs a call over grpc-go with a Go client, which is 0.1 to 0.5 of a core, and at most 28 µs with Python.
Setting grpc-go's worst run against the prototype's best gives 24 µs with Go and 41 with Python, which still falls short. And the prototype has no limits, deadlines or metadata yet.

connect-go, today's server, costs 42 µs more than grpc-go for a unary call (1.2 cores) and 10 to 17 more on a stream. On one thread it could not carry half of the load in unary calls.

For HTTP/1.1, keep net/http with `fastpath`. [That has a price](#http11).

## The trial

[edge-servers/](edge-servers/main.go) has the program, [run.sh](edge-servers/run.sh) runs it, and [runs.txt](edge-servers/runs.txt) has every run, with the p99 of wide reads and sends too.

- The server has one thread on one core, and the client has two other cores. The machine is a 32-core virtual one with much other work, so runs differ by up to a half. Variants took turns, three times.
- A run measures only 2 s, after a warm-up. It can't show a rare stall.
- The full load is 200 readers' connections with 25,000 single reads and 250 reads of 300 cells a second, and 200 senders of 500 events every 50 ms.
  "A sixth" is what each of six nodes gets, and "half" is one edge for a region. Connections are divided in the same way. The loop is open, and senders share no beat.
- No cluster is behind the server. Every variant decodes and encodes with the product's code, and answers are released together every 5 ms, so about 6 ms of each p99 is waiting.
  The figures leave out routing, gathering, tokens and the nodes' work.
- The Go client is grpc-go with its defaults, called as a stub calls it, with requests encoded beforehand. Python is grpcio 1.86, making 2,000 single reads a second on 16 connections.
  Each answer is checked for its cell or its count. No call failed. Java and Node were not tried.

Each entry is **the server's µs of CPU for a call in the three runs, and in brackets the worst run's p99 of a single read in ms**. Rows marked † had [too long a queue](#wrong-guesses) in the two libraries.

## gRPC

All three answer pings late here. The prototype has a writing goroutine for each connection, since otherwise one slow reader would stall every other.

| client and share of the load | connect-go | grpc-go | prototype |
|---|---|---|---|
| Go, unary, a sixth | 90, 90, 95 (8) | 48, 55, 46 (8) | 31, 46, 36 (7) |
| and TLS | 112, 98, 94 (9) | 53, 52, 48 (8) | 35, 40, 44 (8) |
| Go, streams, a sixth | 57, 55, 41 (7) | 38, 32, 41 (7) | 28, 29, 34 (7) |
| and TLS † | 47, 50, 51 (7) | 34, 40, 40 (7) | 25, 27, 28 (7) |
| Go, unary, half, polling every 2 ms | 71, 72, 70 (1397) | 38, 36, 35 (19) | 24, 28, 22 (17) |
| Go, unary, half | not run | 39, 38, 33 (16) | 23, 26, 21 (12) |
| and TLS | not run | 44, 43, 40 (17) | 28, 30, 26 (16) |
| Go, streams, half | 37, 33, 39 (8) | 23, 28, 27 (8) | 19, 22, 27 (12) |
| and TLS | not run | 34, 27, 29 (8) | 27, 23, 22 (7) |
| Go, streams, all | not run | 23, 22, 28 (26) | 19, 19, 20 (9) |
| Python, unary | 150, 148, 132 (26) | 57, 68, 79 (13) | 38, 49, 50 (9) |
| and TLS | 188, 145, 141 (12) | 72, 75, 79 (10) | 45, 48, 50 (16) |
| Python, streams † | 65, 60, 60 (8) | 41, 46, 52 (12) | 37, 35, 42 (7) |
| and TLS † | 65, 62, 62 (8) | 48, 43, 48 (8) | 39, 37, 44 (7) |

The prototype has the shorter tail once a thread is nearly full. So give a grpc-go edge no more than half of the load for each thread.

What each setting gains, with the Go client at a sixth of the load:

| | unary | streams † |
|---|---|---|
| connect-go, answering pings at once, as today | 102, 98, 108 (9) | 52, 63, 56 (7) |
| grpc-go's `ServeHTTP` on net/http | 106, 120, 103 (15) | not run |
| grpc-go, with only the raw codec | 61, 68, 81 (18) | 46, 62, 52 (7) |
| and static windows, a 128 KiB write buffer and 256 stream workers | 43, 60, 59 (8) | 34, 41, 48 (7) |
| and late answers to pings | 49, 53, 48 (8) | 38, 31, 29 (7) |
| That, without the stream workers | 45, 60, 50 (8) | not run |
| That, with the workers, polling every 2 ms | 45, 50, 53 (10) | 32, 26, 32 (9) |
| The prototype, writing from whichever goroutine has the answer | 29, 34, 34 (7) | 23, 29, 28 (7) |

### The settings to use

- `StaticStreamWindowSize` and `StaticConnWindowSize`, which stop the server's own pings, and `WriteBufferSize(128 << 10)`. Together with the workers they saved 9 to 11 µs.
  The trial's windows were 16 MiB. A stream's window is also what a caller can make the edge hold unread, so choose it with `MaxConcurrentStreams` from the memory allowed. Smaller ones were not timed.
- `ForceServerCodecV2` with [a codec](edge-servers/libraries.go) that hands the request's bytes to `quick`, and encodes with vtproto into `mem.DefaultBufferPool`.
- Late answers to pings, which saved about 10 µs. A Go client pings whenever data comes and no ping is unanswered, so at 125 answers a second nearly every answer costs a further read and write.
  grpc-go has no such option, so [`pongDelayer`](edge-servers/serve.go) wraps the connection and holds the answer for 250 ms. Use it only on gRPC connections, as the Go client finds a frozen node by its pings.
  It may also slow the growth of a distant client's window, which was not measured.
- Short queues of answers on each stream: 256, not thousands.
- Leave out `NumStreamWorkers`, which gained nothing by itself, and the polling every 2 ms. That added 2 ms to the p99, and its gain was within the noise. Shared write buffers were left at the default.

## HTTP/1.1

Each reader and sender has four connections, and the bodies are JSON.

| share of the load | net/http | `fastpath` | fasthttp 1.80 | prototype |
|---|---|---|---|---|
| A sixth | 60, 63, 56 (9) | 54, 49, 57 (11) | 47, 44, 48 (11) | 32, 40, 42 (10) |
| and TLS | 74, 81, 68 (11) | 60, 58, 55 (9) | 54, 53, 57 (11) | 47, 44, 48 (13) |
| A sixth, polling every 2 ms | 59, 56, 63 (13) | 54, 47, 47 (34) | 46, 38, 45 (10) | 38, 36, 34 (9) |
| Half, polling every 2 ms | 59, 52, 56 (43) | 41, 38, 40 (46) | 40, 42, 38 (20) | 34, 30, 30 (9) |
| Half, single reads alone | 34, 32, 40 (8) | 22, 19, 25 (7) | 17, 15, 17 (7) | 16, 12, 12 (7) |

By medians, the prototype saves 10 to 14 µs over `fastpath` (0.3 to 0.4 of a core), and fasthttp saves 0 to 8. Neither comes near the rule's quarter, and fasthttp would be a second
HTTP stack beside net/http, which is needed anyway. Deleting `fastpath` would cost 5 to 16 µs a call.

The price is the target of 45 µs for a single read over HTTP, with the nodes' work included. The prototype only just met that in an earlier trial with a real cluster, and `fastpath` costs 10 µs more for such a read.
So expect about 55 µs unless the rest gets cheaper. This is an estimate. If the target is missed, first make `fastpath` parse a plain GET itself, and write from the goroutine that has the answer.

## One port, and other calls

[serve.go](edge-servers/serve.go) ends TLS, reads four bytes, and hands the connection to one of two servers: `PRI ` begins HTTP/2. `edge-servers share` gave the same results with TLS and without:

| server | REST over HTTP/1.1 | REST over HTTP/2 | a gRPC method that it doesn't know |
|---|---|---|---|
| connect-go on net/http | works | works | is one more route of the mux |
| grpc-go | works | **415** | `UnknownServiceHandler` relays it as bytes; a unary answer and an error came back unchanged, and streams were not tried |
| grpc-go, sorted by the first call | works | works | the same |
| The same, with fasthttp for the rest | works | fails | the same |
| The prototype | works | hangs | crashes it; a relay would have to be written |

**grpc-go can't simply take all HTTP/2.** The Go client's watches, and its calls to a slow node, use HTTP/2 without gRPC. [split.go](edge-servers/split.go) therefore reads as far as
the first call's content type, and replays the bytes to grpc-go or net/http. It has to send empty settings first, and hide their acknowledgement. It worked with grpc-go, grpcio and net/http as clients.

Three things follow for the product:

- A connection keeps the server of its first call. A proxy that mixes gRPC and REST on one HTTP/2 connection gets 415 for REST if gRPC came first, and that works today.
  Such a proxy must use separate connections. The only other cure is connect-go, at the cost above, since grpc-go's `ServeHTTP` is no cheaper.
- Keep connect-go's gRPC handlers behind net/http, for the connections that began with another call.
- Both servers see a plain connection, as TLS has already ended. Pass the TLS state on by `ConnContext` and by grpc-go's credentials. The sorting also needs a deadline, which the trial lacks.

## Wrong guesses

- grpc-go's streams first had a p99 of 15 to 41 ms at half of the load, and 63 to 72 at all of it, which looked like a fault of the library. The cause was the trial's queue of 16,384 pointers for each stream,
  presumably because the collector had to scan them on the only thread. With 256 the p99 fell to 8 ms, and to 12 to 26. The CPU for a call hardly changed.
- The prototype's lack of a writing goroutine was expected to be much of its gain. With one, it cost about 2 µs more, which is within the noise.
