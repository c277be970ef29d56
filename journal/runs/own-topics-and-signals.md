# Topics, signals, live changes and backtests, from the guides

A check of cd337de7 and of the fixes below, by a model that wrote none of those features. It began from the guides, and then read the code.
The recounts were two throwaway Python programs that share nothing with the nodes. Most runs were at idle priority on a saturated machine, so **no speed was judged**.

## What was wrong

All but the last miscounted without a word. The tests of those marked * were also run against the code before the fix, and failed; the others were found by reading.

| fault | now |
|---|---|
| * After a restore, a running Go client's `eta` was acknowledged as the next signal to be declared. So it was with products, and with a new cluster at the same address | A batch has a digest of the names that it means, and is refused. A client never renumbers |
| * `not_in: [true]` kept every test ride of pandas' `True`, Postgres's `t` and MySQL's `1`; so did `[True]` with a real Boolean. 2,137 of 3,707 windows were wrong | Booleans and whole numbers match however they are spelt. Another value doesn't fit |
| * An ID that pandas wrote as `12.0` was not `12`, so a copy counted twice. So did a UUID in capitals | They are one identity |
| * Two `events` each inherited the top's `fare`, which doubled it | The mapping is refused |
| * `value.scale` was dropped unless it stood beside its `from` | Each is inherited by itself |
| * A file that was sent with an `identity` counted again under another, or none | Refused |
| Two events with one identity were noticed only within a stretch of a file, and after part of it had been sent | The whole file is checked first |
| A reused `(source, seq)` within the stored batch's times passed as a duplicate | A dead letter, if one connector read both. The rest was fixed later: [KAFKA-3](../bugs/KAFKA-3-a-reuse-passes-between-connectors.md) |
| When the cluster did refuse a batch by its digest, the connector resent each record alone. Each then passed by its time, which swallowed the refusal | That batch's records are dead letters |
| A mirror under another identity counted twice for ever | Its connector exits at a sampled record. Some seconds of records can count twice first |
| A `--products` without a founding product was refused, and an outdated flag showed only in the log | The node starts, and status has a notice |

## The choices

- **Numbers.** To translate a stale client's numbers would keep it running, but its digests of batches would no longer be the cluster's. Refusing is simpler, and ordinary events go on. Version 3's nodes refuse unknown fields, which broke the first form of this fix against them; they now get none.
- **Claims.** Only the cluster is common to a topic's and a mirror's readers. A claim is two or more reserved pages in one log, so it needs no new record, and expires with the events. Pages in several logs were the first design, and could have crossed the link out of order.
  A sample by a threshold on the hash would be too rare on a quiet topic and too frequent on a busy one; the least hash in 10 s of event time suits both. Readers by offset don't contest each other, since equal records without an identity may be two events.
  Whichever connector comes second to a record exits, and that may be the one with the right mapping.
- **Not measured:** what the hash of each record, and the digest of each event by counter, cost the source.

`chaos`'s `other_settings` and the outside check required `--products xl` to be refused. They now try `--max-ahead 2m` in its place.

## Each clause

| clause | seen |
|---|---|
| Avro, Protobuf and JSON in a registry's framing, with a mapping, through a change of schema | Held, in the end-to-end tests, with franz-go's imitation of a registry |
| A registry that is down makes no dead letters | Held, in the mirror's test |
| Identities, conditions, several events | Failed as above; the new tests hold |
| `--from`, client certificates, OAuth | Held for `--from` and the registry's logins. Logins to brokers were not run |
| Real MirrorMaker and a real registry | Not run again |
| 500,000 records a second for each core | Not measured. [Missed](../topics.md#speed) with an identity, and just for mapped JSON |
| Signals are exact | Held: 6,120 windows and their totals, none wrong. Values of ±2³¹, ties of `last`, events up to 50 minutes late and 55 s early, past windows, a signal and a product added live, resends to both regions in a cut, an added node, and a kill of every node |
| A target reads a signal | Held, for a product, at −230 and both extremes. Nine odd events and twelve odd commands were each taken rightly or refused |
| A signal's event costs at most 1.5 times another | Not measured. [Missed](../signals.md#the-cost) |
| Products, histories and homes change live | Held in the end-to-end test |
| A node whose flag differs starts and says so | Failed as above; now holds on its own disk and an empty one |
| Backtests of unsorted files | Held: 3,707 windows equal the recount from pandas', DuckDB's and Arrow's Parquet (INT96, version 2 pages, five codecs, unsigned and decimal columns, copies) and from JSON. CSV failed as above. Files larger than memory were not tried |
| 3 million events a second for each core | Not measured. [Missed](../../docs/performance.md#backtests) |
| The demo has a signal; `bench city` uses the backtest; `why.md` names what is missing | Seen in the source, and not run |
| **The Avro guide runs as a test** | Held |
| **A topic and its mirror equal a recount**, through a cut and killed connectors | Held three times, on imitation brokers |
| **Signals equal a recount under `chaos`** | Held for 42,023 windows. That run (seed 4501; a cut, other settings and an empty disk) **failed** on five watermarks of 2.1 to 2.2 s, at idle priority under a load average of about 100. It was not repeated |
| **A product is added under load with no pause** | Held: three were added at 103,000 events a second, with no error and the right total. The slowest call took 0.26 s, against 0.09 s before, beside other jobs |
| **A backtest of a live run gives its windows and settled prices** | Held, in its test |
