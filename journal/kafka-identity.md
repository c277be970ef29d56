# The identity of a Kafka record

**The problem.** A record was `(kafka/TOPIC/PARTITION, offset)`, and its group `twinsurge-REGION`. Two Kafka clusters lost 50 of 150 records (B2), two twinsurge clusters each counted 50 of 100 (REP-2), and a truncated partition stopped the source (REP-3).
Only the chosen options below were built. The others were ruled out on paper.

## Names

| option | verdict |
|---|---|
| A counter that rises when a connector sees a truncation | A region that lags never sees the truncation, and names the same records otherwise |
| A hash of the content as the seq | Equal records count once, and every record is a batch of its own in the dedupe table |
| **The Kafka cluster's ID, the topic's ID and the record's leader epoch** | Chosen. It depends on the record alone, so connectors need not agree on anything. Kafka's own replicas find divergence by the same pair of offset and epoch |

A lone broker that crashes comes back under a later epoch too, so a lost tail needs no case of its own. The IDs are in the name under an explicit `--source-prefix` as well: a prefix is often set only to suit a token.

## The upgrade

An earlier release has sent some records under short names, up to an offset that nobody knows, since it may have died before its commit. The other region's may still be sending.

| option | verdict |
|---|---|
| Switch at the committed offset | Counts twice what was sent and not committed |
| Switch at the partition's end | Each region finds another end, and an earlier release that still runs passes it at once |
| Keep short names until a truncation | Needs the regions to agree on the truncation, for ever |
| Keep the boundary in the group's own offsets | A rewind with Kafka's tools clears their metadata, and a new group has none |
| **Switch at a leader epoch, stored in a group without members** | Chosen |

A wrong guess: that Kafka's lack of a compare-and-set matters little, since two connectors that decide at once find the same epoch. With an election between their looks, 50 of 40 records counted.
So a connector writes only as that group's sole member, under a protocol name of its own, and the group's generation fences its commit. That costs the broker's `group.initial.rebalance.delay.ms` at a first start, and at an election while a boundary is open.
The boundary stays open: at each new epoch it moves on if an earlier release is still in a group or has committed that far, and otherwise closes for good.
Earlier releases are recognised by their client ID, which the library also put in their commits.

Groups are not enough. With the earlier release's group gone, 80 of 50 records counted, and under a name that two Kafka clusters shared, 0 of 20.
So the first connector also compares the digests that the cluster has under the short name with the topic's records. A match shows an earlier release.

In a cut the matching batches may all be in the other region, and a rolling upgrade is such a cut. To wait would stop a new topic for as long as a region is down.
So the connector takes short names then, which can't count twice, but only in a cluster that an earlier release founded: otherwise two Kafka clusters that are first read in a cut would collide.
Earlier releases made only odd names for clusters, so `init --new-name` now makes even ones. That needs no stored field.

A mismatch shows a shared name, as when the earlier release had stopped at `identity_reused`. The connector waits until that release has stopped and the regions hear each other.
The name then ends at the last offset that was committed or matched, and the boundary lists the uncommitted offsets before that which only other records hold.
A mismatching batch that spans a change of leader may hold this topic's records up to a truncation, so those keep the short name.

### Duplicates under a short name

A name may first be shared after the boundary is drawn ([KAFKA-1](bugs/KAFKA-1-short-names-meet-after-an-upgrade.md)), and the cluster calls another event a duplicate if its time fits the stored batch's.

| option | verdict |
|---|---|
| End every short name at the partition's end | If the other region's earlier connector is merely down just then, all that it reads on its return counts twice |
| Lease a range of offsets at a time, and ask again at each extension | Records are still lost between two questions |
| Send a refused record under its full name | Built first. Under a changed mapping records counted twice, and so they would for a connector that comes after the other batch has expired |
| **Check each duplicate's digest, and make a dead letter of a record that no batch holds** | Chosen. A record's name then never depends on the cluster's answer |

Both regions read the whole topic, so duplicates are common, and a page can hold 65,536 batches. So `ListBatches` takes a range of seqs.
In single runs on busy cores, a second reading of 100,000 records took 2.0 s with the check and 2.2 s without. Cut into 20,000 runs by bad records, it took 3.9 s and 1.6 s.

### What no connector could tell

- **An earlier release that has left no trace that it may see.** Its groups are deleted or hidden by ACLs, and the cluster has none of its batches, as when the topic has been quiet for `--max-age`. That is the very state of a new topic. If that release then reads on, those records count twice.
  In a cluster that this release founded, a cut or four pages from a partition's ends also hide its batches.
- **A mapping that is changed at the upgrade**, from a second Kafka cluster: the cluster keeps digests of events, not of records. What was sent and not committed then counts twice.
- **A Kafka cluster that is put back from a copy of its disks**, metadata included, repeats its ID and its epochs, so Kafka itself has no name for the difference. Its records are dead letters, or duplicates if their times fit.

## Groups

The default group names the cluster. For an explicit one, a stamp in the offsets would leave a race between two clusters that start together, so the group's protocol names the cluster too, and the broker refuses the second.

`twinsurge-REGION` doesn't say which cluster it fed. Taking its offsets blindly would make a new cluster skip records. Ignoring them would turn a week of retention into `too_old` dead letters, ahead of the live records.
So the connector sends the last few records before each offset again, and takes the offset unless they were all new to the cluster. That also mends a pair of clusters that had divided a topic's partitions.

## A topic that has just been made

On busy cores, the script of REP-2 once failed for another reason: the source started before the broker had heard of its dead-letter topic, and exited. A missing topic is now looked for five times, a second apart.

## A lag that stood after a reset

A source went back from offset 140 to 0 after an election, and then gave a lag of 150 for three minutes. The first guess was that the client had stopped fetching. It had read and stored all 150.
franz-go reports a reset as an error at the end of a poll. If the source is busy for a moment, that poll also has the records from after the reset, and the source moved its position past them and then back.
On a quiet partition the position stayed there, and was committed. Nothing was lost or counted twice. A real truncation could do the same.

A poll's resets are now heeded before its records, which are never from before one: the client drops what it has buffered when it checks an epoch.
A poll that outlasted two rebalances could also move a position back, and is now ignored.

## Writing

Reading a topic's settings at the start needs a right that a producer seldom has, and misses later changes. So the writer learns from refusals: it asks for the limit then, and halves its batches if it may not.
The sink's ranges write at once, and a refusal in the middle of one range's call could let a later price overtake an earlier one. So all of them share one flush, during which nothing is produced.
