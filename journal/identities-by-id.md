# The cost of an identity by `id`

**The problem.** Under `identity: {id: …}` each record is a source of its own, so everything that is paid once for a batch is paid for every record, and most of that on six replicas.
The nodes spent ten times their usual CPU, and the Kafka source did 160,000 records for each CPU-second. The targets were three times, and 400,000. **Both are missed.**

All figures are from four cores of a shared machine with a load average over 40, where equal runs differ by 15%. `TestKafkaSourceRate`, with 3 million records, in records for each CPU-second:

| | the source | the nodes | the nodes' CPU against Avro by offset |
|---|--:|--:|--:|
| Avro by offset, afterwards, one run | 450,000 | 258,000 | 1 |
| By `id`, before (a97e9aff), one run | 150,000 | 36,300 | 7.1 |
| By `id`, afterwards, two runs | 208,000, 206,000 | 55,900, 57,700 | 4.6, 4.5 |

That test used to send only 500,000 records by `id`. With so few, the index of pages is small, and the nodes did 37,600 before and 71,600 after the first two steps below. No stored byte, name or message has changed.

## The floor

By arithmetic, each of six replicas must hash the name (0.1 µs), visit the index once (0.05 µs if the misses overlap), and read and write about 60 bytes (0.05 µs). Each of two leaders must look the name up (0.2 µs).
That is 1.6 µs on top of an ordinary record's 3.9, or 1.4 times. We are at 17.5 µs.
The source must read the record as it does any other (2.2 µs), and make and send a name (about 0.5). That is 370,000 on this machine, so 400,000 needs a faster machine or faster Avro too.

## The nodes

A Go client sent 60,000 one-event batches a second to one region for 6 s. Ordinary batches at that rate took 12.5 to 14.1 µs an event, nearly all of it fixed cost. Each row includes those above it.

| step | µs of the nodes for a record, three runs in turn |
|---|---|
| Before | 25.7, 31.4, 27.4 |
| 1. The dedupe table without maps | 20.1, 25.9, 23.0 |
| 2. Blocks of one event are read directly, and a log without reservations is not searched for them | 20.3, 21.9, 20.4 |
| 3. Varints are read a word at a time, an entry's spans are walked once less, and two lists start larger | 19.9, 23.5 (two runs): **no gain that can be told from noise** |

**Step 1.** `Table.Add` was 31% of all CPU: a map and a slice for each page of the draft, a sort of 8,192 keys that looked each up again, a second parse of the block just written, and two visits to a map of millions of pages.
The draft is now two flat lists. Keys are hashes, so they are sorted by dealing them into buckets, as are the runs of the outline. A block is indexed as it is written, and a test checks that against the parser.
The index of pages holds 16 bytes a slot and no keys, and is read 64 slots ahead. Its hash has a seed, since a sender can search for names whose keys share their first bits. It has 64 parts that grow at different times.
`BenchmarkSourceForEachEvent`, which includes expiry, went from 2,470 ns to 1,075, and `BenchmarkBatch` from 376 to 293. Budgets still charge 44 bytes for a page's slot, which is its size just after the index has grown.

**Step 2.** Each span cost the leader a second hash and a second search, for a reservation of its page. Keys are hashes, so a table that has been loaded can't tell a reservation by its name.
But a reservation's seq is its time in slots. The table notes the latest record that looks like that, and a false match costs only the old search.

| not built | why |
|---|---|
| Followers index their blocks only when they come to lead | A new leader would first have to index millions of pages |
| Hash ids into the seqs of a few sources | It renames every stored event, and two ids could collide |
| A faster hash for keys | Keys are stored, and a token must not be able to collide with another's. SHA-256 is 4% of what is left |

## The source

| step | records for each CPU-second, one run each |
|---|---|
| Before, 500,000 records | 146,000 |
| `Client.SendManyAsync` gives up to 512 events one allocation of each kind, one wait for room and one lock of each lane. With step 2's packing | 195,000 |
| A name is spelt once unless the two readings differ; 3 million records | 207,000, which is within the noise. Naming went from 12.6% of the profile to 10.1% |

## What is left

The nodes' profile is now flat: the dedupe table 20%, the leaders' look-ups 4% (single cache misses, which could be read ahead too), five or six walks of each entry's spans, the feed 6%, the survey 4% and the collector 5%.
In the source, reading Avro is 23%, the client 26% and the collector 15%. Each record still has a `run`, a `Batch`, a `delivery`, a `piece` and a protobuf message, about 600 bytes with pointers.

The next large step is the same for both, and is a change of format: a span that has one block of many events, with a column of names. Everything but the dedupe table would then be paid once for a request.
