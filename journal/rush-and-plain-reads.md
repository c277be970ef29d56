# The rush's collapse, and what plain clients still cost

At the full load the rush collapsed in three runs of three: the nodes took 6.4 of their 12 cores, and the benchmark 13. `--via http` and `grpc` filled 10 cores. The first is mended, and **the second is not**.

Except for the runs at the full load, all figures are from a busy virtual machine, on which equal runs differ by up to half. A change of a few percent shows there only in a profile.

## The rush

The Go client queued for its own locks. Once tens of thousands of goroutines can run, a holder that loses its core keeps everyone waiting for a turn of the whole run queue.

| cause | change |
|---|---|
| Every price took the read lock of every mirror, and waited for any that was being written | A mirror's area is read with no lock |
| Every read that backed off waited on one channel | 64 channels |
| Wide price reads had no bound | They count in `maxOpenParts` |
| Four refused parts failed every map at once, until those had been asked again | A part waits up to 500 ms for the arrears |
| A node was heard only when its readers had run | The shared call's answer counts |
| The benchmark's meter took one lock three times for each quote, and its sources one channel's | Buffers, a plain sleep, and `GOGC=400` as in `overload` |

They were not timed one by one, so **the benchmark's own part of the gain is not known**. In a profile at the full load, the mirrors' locks and what leads to them had 22 to 33 s of 113, the meter 9, and the sources' waits 8.

| | before | after |
|---|---|---|
| The full load on 12 cores | Missed three times: reads of 36 to 197 ms, and failed maps | Held twice, with reads of 16 and 17 ms. A third run, on a noisy host, had 30 ms and didn't end in time |
| 0.18 of the reads on two cores, with the client stopped for 1 s, once each | Over 1% of reads failed | A p99 of 1.35 s |
| 0.6 of them, on cores that others were using too | Collapsed | Collapsed, before it was stopped. It got 2.6 cores, and needs about 2.8 |

The first row is a227a237 against 06036c00, which also has the nodes' new limit on reads, and lacks the fourth and fifth changes.

A pool of timers for single reads was taken out again: a timer must not pass between `synctest` bubbles.

## The nodes

| change | gain by itself |
|---|---|
| Answers' messages are lent from `transport.Slabs` | Not timed apart |
| A Go client's wide read of windows skips the search and its goroutine | Not timed apart |
| Answers over gRPC use vtprotobuf's encoder; a wide read's names are one string | Not timed apart. The names had 3% of the nodes in a rush |
| A range's prices and counts are prefetched together | Not timed apart. The two tables' probes had 0.34 of a core in the full rush |
| A connection's requests share a parsed header | Parsing heads fell from 5.8% of the profile to 3.6%, at 12,000 multipliers a second |
| A socket reads 256 bytes ahead. Without TLS, Go's HTTP/2 server makes two system calls for a frame | Not timed apart |

Together, in turn:

| | before | after |
|---|---|---|
| `--scale 0.02 --reads 50`, in cores. With no reads it took 0.49 and 0.54 | 1.60, 1.12, 1.29 | 1.37, 1.17, 1.26 |
| Its single reads' p99, ms | 32, 19, 18 | 51, 25, 14 |
| µs for a multiplier over HTTP at 3,000 a second | 143, 114, 115 | 113, 129, 97 |
| Against a bare `net/http` server | 1.7, 1.4, 1.4 | 1.6, 1.8, 1.1 |
| µs at 12,000 a second | 49, 47, 58; later 79, 81, 84, 76 | 55, 61, 82; later 73, 60, 81, 77 |
| Against the bare server, in the first three | 1.1, 1.2, 1.1 | 1.4, 1.3, 1.7 |
| µs for each price of a map over HTTP | 3.7, 2.9, 3.0 | 3.0, 3.2, 4.3 |
| µs for a multiplier from the Go client, at 24,000 a second | 6.2, 8.3, 4.6 | 3.4, 5.9, 9.1 |

With the nodes on four busy cores (cc16dcde), the first row's reads thus added 0.86, 0.65 and 0.74 of a core. [With full windows](runs/full-windows.md) they add more.

So **no gain shows above the noise**. The later build also has other work on the nodes. One with only the first of these changes took 86 to 93 µs in the later runs at 12,000, but in its profile the system calls were dearer by as much.

For the last six rows, six nodes had two cores, and an open loop of 99 clients on two others asked the east for 3 s. No cell had events. The figure is all nodes' CPU, less that of idling.
Three bare servers on the nodes' cores answered the same clients with 330 fixed bytes.

## What plain clients still cost

At the full load, HTTP takes 9.1 to 9.4 cores and gRPC 9.5, against a target of 7. The profile is flat. At 0.3 of the load over HTTP, system calls and the scheduler have over a third, and the logs and windows about a quarter.

| tried or weighed | result |
|---|---|
| Reading eight digits at once | 42 to 44 µs for 500 events as JSON, against 44 to 49; as protobuf 23 to 26, against 22. Taken out |
| A gRPC client that sends no pings, as a bound on holding back their answers | 2.12 cores against 2.04, once each, though reads had a p99 of 12 ms against 219. Not built: under TLS it needs private hooks of `net/http` |
| One thread for each node, over gRPC | 1.83 cores against 2.04, with reads of 5 s |
| One quorum round for each 5 ms beat; one call to a peer for windows and prices both | Not built. By the profile each would save 0.1 to 0.2 of a core, and lengthen the tail |

Two leads are left. At the full load over HTTP, `knownCells.sift` took 0.15 to 0.26 of a core, and none with the Go client; why the leaders were watching cells was not found.
And the gateway still sends plain writes on half beats, which [the Go client gave up](wake-ups.md#the-half-beat).
Neither would close a gap of two cores. For gRPC that probably takes an HTTP/2 server with fewer goroutines, as [found before](one-way-in.md#what-a-plain-client-costs).

## A mirror on the real load

A bare reader took the whole map's stream during `bench --reads 0`. A difference of CPU would be lost in the noise, so this counts the samples in streams, tails and HTTP/2 in 8 s profiles of all nodes. That leaves out the scheduler and the collector.

| scale | the stream, MB a second | cores |
|---|--:|--:|
| 0.3 | 0.4 | 0.008 |
| 0.6 | 0.7, 0.8 | 0.011, 0.006 |

Each is under ten samples. The full load was not run.
