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

Two connectors that decide at once find the same epoch, where they would find different offsets, so Kafka's lack of a compare-and-set matters little.
The boundary stays open: at each new epoch it moves on if an earlier release is still in a group or has committed that far, and otherwise closes for good.
Earlier releases are recognised by their client ID, which the library also put in their commits.

Short names can be those of other records, as when the earlier release had stopped at `identity_reused`. Sending the refused run under its full name would count some twice, since the cluster stores the new part of a batch that it refuses. So each record is sent alone first.

What is left:

- An earlier release that died before its first commit ever leaves only an empty group, which Kafka removes within about ten minutes. After that, or if only the other region's `--group` names it, its one second of records counts twice.
- A record under a short name is still dropped if another record had that identity and the same time, as before.
- A record that is read again under a short name and a changed mapping can count twice, where a full name gives a dead letter.
- Two connectors can draw different boundaries if an election, or the last earlier release's exit, falls between their looks while both are about to write.
- A Kafka cluster that is put back from a copy of its disks, metadata included, can repeat epochs. Its records are then dead letters, or duplicates if their times fit.

## Groups

The default group names the cluster. For an explicit one, a stamp in the offsets would leave a race between two clusters that start together, so the group's protocol names the cluster too, and the broker refuses the second.

`twinsurge-REGION` doesn't say which cluster it fed. Taking its offsets blindly would make a new cluster skip records. Ignoring them would turn a week of retention into `too_old` dead letters, ahead of the live records.
So the connector sends the last few records before each offset again, and takes the offset unless they were all new to the cluster. That also mends a pair of clusters that had divided a topic's partitions.

## A topic that has just been made

On busy cores, the script of REP-2 once failed for another reason: the source started before the broker had heard of its dead-letter topic, and exited. A missing topic is now looked for five times, a second apart.

## Writing

Reading a topic's settings at the start needs a right that a producer seldom has, and misses later changes. So the writer learns from refusals: it asks for the limit then, and halves its batches if it may not.
The sink's ranges write at once, and a refusal in the middle of one range's call could let a later price overtake an earlier one. So all of them share one flush, during which nothing is produced.
