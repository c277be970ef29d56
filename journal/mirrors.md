# A mirror under another identity

**The problem.** A topic and its mirror count twice if their connectors name records differently. Two designs that sampled records, [below](#the-earlier-design-samples), left two wrong results under default flags:
about 20 s of copies when a mirror began to feed a topic that was being read, and copies without limit when it lacked every sample. No sample can close either, since a topic that is no mirror today may be one tomorrow.

[A later design](kafka-positions.md) changed what happens in a cut, and to a confined token.

**The decision.** Refuse what can't be told from a mirror. Connectors register their scheme of identities, and a topic that meets another scheme needs `--distinct-from`.
This is the option that was first rejected, for its way out. The wrong guess was that the way out had to be another prefix, which switched the check off for every topic. A statement about one topic and one name leaves the rest checked.

| question | chosen | rejected |
|---|---|---|
| Keep the samples as a net under a false statement? | No. That deletes 460 lines, a wait of 13 s and 40 s of reading at a first start | They catch only some false statements, and late |
| Who must state it? | The later topic. The cluster remembers each admitted topic | Both: the earlier connector would fail at its next restart, weeks later. One statement for a pair of schemes: once any topic is rightly read by offset, a mirror whose mapping lacks its `identity` would pass |
| How are schemes listed? | A trie of reserved pages, two bits to a level. `offsets` is 68 pages to renew, and 68 rounds of four questions to list | A page for each bit of a hash shows that there is a rival, but not which, so no statement could name it. A registry in the nodes is a new replicated record, for a question asked once |
| Two at once, in two regions | List, register, wait for the twin's watermark, list again. At least one sees the other | Without the first listing, every refused connector would leave a scheme that refuses others for an hour |
| How long is it remembered? | As long as a reservation, so as long as an event could be sent again. A connector renews it every 10 s, idle or not | Keeping the admission in Kafka for good: a topic that returns after its scheme has lapsed would not see a mirror that was admitted meanwhile |
| Other prefixes | One source, `kafka/identities`, for all | One for each prefix, as before: a prefix hid a mirror |
| A token that forbids that source | The connector exits. A token may now have several prefixes | A warning, as before. Letting every token write there: any confined sender could then stop the connectors |
| `--replace-identity` | Passes the old scheme, and marks it as replaced, so that its connectors are checked again | With no mark, a mirror's forgotten connector stays admitted, and counts twice for good |

## Runs

Apache Kafka, six nodes and `bench --scale 0.05` shared four hyperthreads. A topic, its mirror and a distinct topic by offset were read through three crashes of nodes and a cut.
After each fault a mirror by offset was started in each region.

| | |
|---|---|
| Wrong connectors refused, in three runs | 48 of 48. Every total of the topics was exact |
| From a connector's start to its refusal, or to reading (first run) | 0.3 to 2.3 s, and 1.8 to 2.0 s |
| A stopped scheme is forgotten, at `--max-age 1m --max-ahead 5s` | After 112 to 128 s. The mirror by offset was then admitted, and the returning topic refused |

In the two runs at that age limit, `bench` failed its own recount. The second's log shows why: the cluster refused its first batches as too old. At the default limit it passed.
The test with MirrorMaker failed once, rightly: its cluster also reads a topic by offset, so its connectors now state that.

## What is left, and why

**A first start in a cut.** Take two runs with the link cut. In one, the east begins on a topic and the west on its mirror, under another identity. In the other, the east reads nothing, and the west's topic is the records' only source.
The west's nodes, connector and brokers get the very same inputs in both. Promise 6 has the west take the events in the second run, so it takes them in the first, and promise 1 keeps them.
A scheme that was registered before the cut refuses it, unless the cut has outlasted the registration. The connector asks before each poll whether the twin is heard, and is checked again as soon as it is.

**Two topics that are both read by offset.** Version 3's guide allows any number of those, and says to read a mirror or its original, not both. To refuse the second would stop every such deployment at its upgrade.

## The earlier design: samples

**The problem.** Connectors claimed the record of least hash in each 10 s, in the background. A mirror under another mapping counted twice until the two met at one, and whichever came second to it exited, right or wrong.

| option | verdict |
|---|---|
| One scheme of identities for each `--source-prefix` | Complete, and refuses at the start. But it also refuses every second topic with an identity of its own, and the way out, another prefix, switches the check off |
| Claim every record | 174 bytes a record, and a call to ask about each |
| Claim the least hash before sending | It is known only once the 10 s are over, so every record would wait that long |
| **Claim each partition's first record of the 10 s, before sending any** | Chosen. It is known at once, and no other record is hashed |

A mirror keeps each partition's order. So the first record of a bucket that it copies is a first in the topic and in the mirror, however it partitions them.

### A new group

Claims alone leave four ways to miss each other. So a group is vetted once, before it first sends. While all connectors announce one scheme, that is only a wait for the twin's watermark.

| case | answer |
|---|---|
| It begins in the middle of a bucket, or its partitions are others | It reads 13 s either side of its first record in all partitions, and the last 13 s |
| The mirror itself began in the middle of a bucket | It waits 13 s. By then the other reader has claimed the next bucket, or its last record if none followed |
| Two groups are vetted at once | Each announces samples, waits for the twin, and then asks. A reserved page can't be counted, so a scheme is announced as a page for each bit of its hash, and a rival shows as an opposite bit |
| It began in a cut | It is vetted again after the heal, with that wait. Otherwise two readers in step could each claim every bucket before the other's claim had crossed |

### What it left

**A mirror that begins to feed a topic whose group is vetted.** A mirror is quicker than the link, so both readers claimed every first record before the other's claim had crossed. A test ran for three minutes with no refusal.
Each sample is now claimed a second time, after a random wait of up to 10 s, and the same test ended in 13 s. What is read meanwhile counts twice. That is a price too: to wait for the twin before each first record would stall every topic of a cluster that has two schemes.

**A mirror that lacks every claimed record.** The first connector tells the cluster only events, and its samples. Change the bytes of its other records, but not their events: the cluster's state is the same, and the second topic now has records of its own.
That holds for any sample short of every record, so it is a price and not an impossibility.
