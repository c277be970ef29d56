# The sink goes by its topic

**The problem.** A cursor in a record was taken to mean that all before it was in the topic. That fails for a topic that is made again, a partition that loses its end, and a cursor of another zone.

| option | verdict |
|---|---|
| Stamp each cursor with the topic's ID, the zone and every partition's end | Exact, and a start stays quick. But each record grows with the partitions. Worth doing if starts prove slow |
| **Scan the whole history at each start, and write what is later than each cell's last record** | Chosen. It stores nothing, and removes the three cases. The cursor is kept only to report a gap, or a history that doesn't continue the topic. The nodes refuse one of another zone |
| **Also keep the progress in a consumer group** | Rejected at first, as sinks have no rights to groups. Added when starts did prove slow (PRICE-306), and an empty topic couldn't say what it had held (PRICE-301). It is optional: without it the row above applies |

A running sink starts over if its topic has another ID or a partition's end has fallen, which it asks before each write, or if a record takes an offset that it has seen. Each record names its cluster.

**The bookmark** has each partition's end at one moment, and the least watermark that the ranges had been written up to. If no partition is shorter now, all before the cursor of a record below those ends is in the topic.

**Retention.** A partition's first record says when the one before it was written, and nothing later was removed. Of the earlier publications of a cell without records, only the last is written: it can't be below any that a consumer has seen.

**An emptied partition.** The bookmark has, for each owner, the time of the last publication written. If records past the bookmark have gone too, the broker's memory of its producers (`DescribeProducers`) gives the time of the last write. Going by the bookmark's watermark was tried first, and took versions back. Commit times can't be held against Kafka's timestamps: that repeated a version in two runs of three.

**Cost.** A start without a bookmark reads `--price-history` of publications: 11 to 13 s for 1.15 million. A stop takes up to 2 s more, and 5 s without Kafka. Surging cells are reviewed every 4 s and not every 30 (EDGE-5).

**What is left.** If a loss comes between the sink's question and its write, and a cell's next record is written past it, the lost ones stay out, so that versions only rise. If a sink is killed while it is behind, and its whole topic then expires, nothing says which publications it had written. It gives only each cell's last before that write, and logs the number left out.
