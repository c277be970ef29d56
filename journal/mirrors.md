# A mirror under another identity

**The problem.** Connectors claimed the record of least hash in each 10 s, in the background. A mirror under another mapping counted twice until the two met at one, and whichever came second to it exited, right or wrong.

| option | verdict |
|---|---|
| One scheme of identities for each `--source-prefix` | Complete, and refuses at the start. But it also refuses every second topic with an identity of its own, and the way out, another prefix, switches the check off |
| Claim every record | 174 bytes a record, and a call to ask about each |
| Claim the least hash before sending | It is known only once the 10 s are over, so every record would wait that long |
| **Claim each partition's first record of the 10 s, before sending any** | Chosen. It is known at once, and no other record is hashed |

A mirror keeps each partition's order. So the first record of a bucket that it copies is a first in the topic and in the mirror, however it partitions them.

## A new group

Claims alone leave four ways to miss each other. So a group is vetted once, before it first sends. While all connectors announce one scheme, that is only a wait for the twin's watermark.

| case | answer |
|---|---|
| It begins in the middle of a bucket, or its partitions are others | It reads 13 s either side of its first record in all partitions, and the last 13 s |
| The mirror itself began in the middle of a bucket | It waits 13 s. By then the other reader has claimed the next bucket, or its last record if none followed |
| Two groups are vetted at once | Each announces samples, waits for the twin, and then asks. A reserved page can't be counted, so a scheme is announced as a page for each bit of its hash, and a rival shows as an opposite bit |
| It began in a cut | It is vetted again after the heal, with that wait. Otherwise two readers in step could each claim every bucket before the other's claim had crossed |

## What is left, and why

**A first start in a cut.** Take two runs with the link cut. In one, the east reads a topic and the west begins on its mirror, under another identity. In the other, the east reads nothing of those records, and the west's topic is their only source.
The west's nodes, connector and brokers get the very same inputs in both. Promise 6 has the west take the events in the second run, so it takes them in the first, and promise 1 keeps them. Records that were claimed before the cut still refuse it.

**A mirror that begins to feed a topic whose group is vetted.** A mirror is quicker than the link, so both readers claimed every first record before the other's claim had crossed. A test ran for three minutes with no refusal.
Each sample is now claimed a second time, after a random wait of up to 10 s, and the same test ended in 13 s. What is read meanwhile counts twice. That is a price too: to wait for the twin before each first record would stall every topic of a cluster that has two schemes.

**A mirror that lacks every claimed record.** The first connector tells the cluster only events, and its samples. Change the bytes of its other records, but not their events: the cluster's state is the same, and the second topic now has records of its own.
That holds for any sample short of every record, so it is a price and not an impossibility.
