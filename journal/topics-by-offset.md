# Topics that are read by offset: mirrors, prefixes and compaction

A review of what default settings can get wrong ran plain uses of the Kafka source on a real broker. Each exited with 0, and none warned.

| use | counted |
|---|---|
| One topic under two values of `--source-prefix` | 40 of 20 |
| A topic and its mirror, both by offset | 40 of 20 |
| A compacted topic | Whatever compaction had left |
| A new trip of 1,000 cents, in a topic that version 4 began | 2,000 |

The guide named all four, but a caveat stops nobody. Each now stops the source, with the cause and the way on.

## A mirror

| option | |
|---|---|
| Compare the records of two topics | Rejected in [mirrors.md](mirrors.md): a mirror may lag, filter or begin later |
| Put the topic into the registered scheme | Sources of version 5 list the schemes, and would refuse every upgraded topic |
| Have `--distinct-from` name each other topic | Safer for a mirror of the second topic, but ten topics need nine flags each |
| **A second set, of topics, and one statement: `--distinct-from offsets`** | Chosen. An unrelated topic costs one flag |

A topic that the cluster remembers admitting is not checked again, and version 5 made the same claim, so its running sources upgrade with their flags. Version 5 lists no topic, so the scheme `offsets` beside an empty set stands for one of its topics.
The statement is not checked: a mirror that is given it counts twice.

## Two prefixes

A first trial claimed the prefix in the cluster. Two sources that started together both passed, and a cut hid the claim. But both read the same Kafka, where each already writes its prefix under a lock, so the check went there: exactly one of two is refused.
That entry never expires, so a rival counts only while the cluster has its claims, which is as long as its records could count again. If version 5 let two prefixes run, the one that sorts first goes on.

## Compaction

The source reads `cleanup.policy` at its start and every 5 s. That takes `DescribeConfigs`, which the guide never asked for, and to demand it would stop sound set-ups.
Without it the source looks at each offset that a poll skips. The broker still has an aborted transaction's records, and lacks compacted ones. So the first loss stops the source, but is not prevented.

## The defaults of version 4

To switch a topic to today's defaults unasked would let two releases make two events of one record in a cut. So the source exits until the mapping gives `fare.for`, and `time.prompt` for a zone whose clocks change. `prompt: false` can now be told from no setting.
A record that is read again after `fare.for` is added is refused, and is then sent with its former fare, and so proves a duplicate.
For Protobuf it stops only at a record that is affected: see [CONN-117](bugs/CONN-117-indexes-after-a-map.md). A schema with enum defaults is read both ways, and compared, until `--enum-defaults` is given.

Left as it was: such a topic rounds `value.scale` in floating point, which can differ by one at an exact half.

**Tests.** test/kafka_safe_defaults_test.go.
