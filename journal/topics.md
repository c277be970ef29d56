# Topics as they really are

**The problem.** The source read only plain JSON, CSV and the API's own Protobuf. Every framed record was a dead letter, a topic and its mirror counted twice, and a core took about 220,000 records a second.

## Schemas

| option | verdict |
|---|---|
| Turn each record into JSON, and map that | Not built. It costs both decoders, and loses a timestamp's unit |
| Resolve each record to the subject's latest schema | Not built. Two connectors would fill in different defaults, and give one identity two events |
| **Read under the writer's schema, by name, into typed slots** | Chosen |

Avro is decoded by `twmb/avro` into a struct that `reflect` makes of only the wanted fields. Protobuf is picked from the wire by its descriptors, and fuzzed against the library's rewriting of the same message.
That found one fault: a field of the wrong wire type inside a `Timestamp` was read as its seconds.

`.proto` text is parsed by `protocompile` but linked by `protodesc`, which lets an import be missing. Registries serve imports of options, such as `confluent/meta.proto`, with no reference, and a strict compiler refuses the whole schema.

**A schema that the registry lacks** is either garbage that begins with a zero, or a registry that is behind. To wait for ever lets one record stop a topic; to believe at once loses records.
So only a 404 with the registry's own error code is believed, from a registry that has some subject, after three seconds. That wait is skipped if another was in vain within a minute, or a stream of garbage would hold every poll.

## Identity from fields

| question | choice |
|---|---|
| What starts the source | A required `identity.name`. The topic's name differs at a mirror, and with no name two topics whose producers count separately would drop each other's records. `--source-prefix` takes no part, so the regions' flags can't disagree |
| Records with only a UUID | The ID is the source. Hashing it into the seq would cost as much, since a page holds only 16 bits of one, and could collide |
| Several events of a record | The event's name ends the source. By position, an event put in front would make the others count twice |
| A mapping that names records anew | Refused. The first connector stores its scheme in a Kafka group, under the lock that the boundaries use. The override names the old scheme, so a flag that is left in a unit file can't flip it back |

**What could still miscount without a word**, until [a later check](runs/own-topics-and-signals.md). Two different records with one `(source, seq)`, in different polls, if the second's time lies within the stored batch's: the cluster keeps digests of batches, as for any sender.
A mirror that is read under another mapping, since the stored scheme is in the other Kafka. A file that is sent under one `identity` and then under another, or none.

## Speed

Records for each CPU-second of the source, over TLS from Apache Kafka. Broker, six nodes and source shared two hyperthreads of a busy machine, so the rates by the clock (190,000 to 470,000; by ID, 41,000 to 94,000) are mostly the cluster's.

| | before | first version | now |
|---|---|---|---|
| The API's JSON | 239,000, 251,000, 245,000 | 1,179,000 | 972,000, 922,000, 1,134,000, in turn with those before; 988,000 |
| Mapped JSON | | 313,000 | 489,000 |
| Protobuf | | 563,000 | 512,000, 567,000, 557,000, 633,000 |
| Avro | | 398,000 | 715,000, 531,000, 524,000, 583,000 |
| Avro, by 50 producers' counters | | 358,000 | 491,000, 430,000, 472,000, 507,000 |
| Avro, by ID | | 133,000 | 179,000, 164,000, 178,000, 179,000 |

By ID every record is a batch with a source of its own, and the nodes take only 31,000 to 41,000 new ones for each CPU-second, a tenth of the others' rate.

| change | by itself |
|---|---|
| Decimals as bytes, not `big.Rat` (a quarter of the records have one) | Avro's decoding from about 2.2 µs to 1.0 |
| One pass over JSON that doesn't parse numbers, and no copy | About 1.8 µs to 1.6 |
| A cache of H3's lattice | A point's cell from 1,350 ns to about 75: see below |
| Decoding on every core, with several polls in flight | Not measured alone. Two cores don't show how one source scales |

Later, gathering by a counting sort, conditions that are classified once, and events filled in place gave 487,000 for mapped JSON, 463,000 by counter and 157,000 by ID, in one run each. All three still miss.
The run before them gave 378,000, 408,000 and 128,000, but at idle priority and under a profiler, so **no gain is shown**. The changes were not timed apart.

### A point's cell

H3 was over half of the budget of 2 µs. A tile now has a fitted map to H3's local coordinates and a table, and H3 decides the points near an edge.

- Kept in a `sync.Pool`, the cache gained nothing (1,290 to 1,470 ns): each processor warmed its own, and lost it. One shared table: 246 ns.
- An affine map needs tiles of 1 km, whose headers miss the CPU's cache: 225 ns in a backtest. A quadratic one allows 5 km: 75 ns, with the warming.
- Of 144 million points, crowded around pentagons, the icosahedron's edges, the poles and the 180th meridian, it answered 47.7 million, each as H3 does. The margin is measured and not proved.

## With the real things

Two Apache Kafka 4.4 clusters, MirrorMaker 2 and Apicurio Registry 2.3.1, with client certificates and OAuth tokens of 20 s. The link was cut, the connectors and MirrorMaker were killed, and the registry was frozen while the schema changed.
In both runs every cell equalled the recount, with no dead letter. MirrorMaker had made 29,400 records of 22,620, and 32,160 of 24,000.

Confluent's Python serializers wrote Avro with a reference, and a nested Protobuf message with an import, through Apicurio. Both were read rightly; Apicurio gives such a Protobuf schema back in base64.
That version refused their JSON schema, so framed JSON and IDs in headers have met only franz-go's imitation. Confluent's own registry could not be installed.
