# The link between the regions, on one machine

**The problem.** Tests, benchmarks and the demo need an 80 ms round trip and a cut, without root, so
without `tc` or a firewall. The link must carry at least 100 MB/s, take little CPU from the nodes that
are being measured beside it, and cut the way a cable does: silence, with no reset to tell either side.

**The options.** Toxiproxy 2.11 as a library, with a latency toxic each way, or a delay line of our own.
[link-trial](link-trial/main.go) sends one stream through each for 5 s. The cores include the sender and
the receiver, so compare with the first row. One run each, on a 32-core machine that had other work.

| proxy | cores at 100 MB/s, 64 KiB writes | cores at 2 MB/s, 1 KiB writes | most on one stream | idle round trip |
|---|---|---|---|---|
| none | 0.21 | 0.14 | 2,457 MB/s | 0.0 ms |
| Toxiproxy | 0.59 | 0.27 | 804 MB/s | 81.3 ms |
| delay line | 0.36 | 0.27 | 403 MB/s | 81.4 ms |

**The wrong guess** was that Toxiproxy would be too slow. It is fast enough, and at the top it is twice
as fast as ours, whose 16 MiB a direction caps a stream at 400 MB/s. It costs more on the way: 0.38 of a
core for 100 MB/s, against 0.15.

**What decided it was the cut.** From its source: Toxiproxy's black hole, the `timeout` toxic, throws
bytes away, and so has to close every connection when it is removed. Every heal would then hand the nodes
a clean reset, and the case that real networks produce, a connection that thaws and delivers minutes-old
messages, would never be tested. Disabling the proxy refuses connections, which is kinder still. A toxic
of our own could hold bytes, but toxics only see a connection that has already been passed on.

So `internal/harness/link` is a delay line of about 270 lines. In a cut, bytes wait, the sender stalls
when the buffers are full, and a new connection isn't passed on until the heal, or ever if its caller gives up first.

**Where it differs from a real link.** The kernel still completes the handshake and answers keep-alives
in a cut, so only a node's own timeouts can notice one. A one-way cut leaves the other direction flowing,
where real TCP would soon stall for want of acknowledgements. There is no loss and no slow start.
