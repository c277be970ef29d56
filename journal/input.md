# Strict input, and mappings

## The problem

At c3c671e, 200 ride requests that said `rider_id` for `actor` counted as one rider, and priced 1.2 where 5.0 was due. Over HTTP the unknown name was refused, but leaving it out was not;
Kafka and `send` dropped unknown names on purpose, since "a topic has other readers". An unknown query parameter was ignored, so `/multiplier?window_end_ms=` gave the present price. A cell of another resolution read as zeros.

## What was chosen

- **`actor` has presence in the schema.** Refusing 0 would have needed no change, but 0 is a fair ID. The wire format is the same, except that a sender built from the old schema omits a zero, and is refused.
  `time_ms` and `kind` need none, as their zeros mean nothing.
- **Unknown protobuf fields are refused too**, against that format's custom. A newer client's field that an older node drops is the same silent misreading. The cost is that nodes must be upgraded before clients.
- **Codecs never fail.** Connect wraps a codec's error and loses its `Twinsurge-Reason`. They now fill in a request or an error, which also removed the made-up request that had stood for "too large".
- **Tools ask the cluster for its resolution.** With other resolutions refused, a wrong `--resolution` on a connector would have sent a whole topic to the dead letters.
- **Records of other shapes need a mapping**, which names what it takes. Ignoring the rest is then safe, provided that every named place must be present somewhere: hence a trip must have its fare.
  Paths are gjson's. CEL would do more, but a rename shouldn't need a language. Names become actors by SHA-256, not a faster hash, since other senders must reproduce it in any language and users choose their own names.
- **A mapping is not part of a file's identity.** If it were, mending a comment in it would count the file twice.
- **The index of a bad event is read from the message**, whose start is documented. A field would have had to be added to three transports. Counts for each batch did need one, as the Go client gathers many senders' batches into one request.

A packed block and the Go client's `Event` can't say "no kind" or "no actor". That is left as it is.

## Strangers' connections and streams

Without a token, 30 HTTP/2 connections could take gigabytes, and 2,500 idle sockets all of a node's files. Refusing connections at a limit would hand the port to whoever came first, and a limit by address
fails behind a load balancer, so the oldest of the largest holder is closed instead. Charging a stream only inside its handler isn't enough: Go writes a small answer after the handler has returned, and waits there if the client's window is zero.
So the wrapper flushes before it gives the charge back. Resetting the streams beyond the budget still grew a node by 415 to 508 MiB of garbage, as each was decoded first; hence a stranger's whole connection is closed.

## Window counts

They had 32 bits. Refusing at the limit can't work, as the log acknowledges before any window sees the event, and two regions in a cut could each stay under it. Counts of 64 bits would take a cell's state from 128 to 256 bytes.
So the state keeps the low halves, and a map, nearly always empty, the carries. Copies for reading and combining have 64 bits.
`BenchmarkCopy/standard`, alternately on a busy machine, gave 234, 179 and 158 ns an event before, and 172, 174 and 185 after: no difference that this could show. Memory is the same.
