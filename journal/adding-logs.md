# Adding logs to a running cluster

## The problem

Four log leaders hold an [estimated quarter](outgrowing.md) of the events that 100 one-core nodes could, and 16 logs by default cost three nodes 40% more CPU. Clusters of earlier versions have four in any case.

There are two questions. Which log takes an identity, so that every copy of an event meets one dedupe table? And how does a range learn of a log before its watermark passes an event there?

## Which log takes an identity

None of the others was built. Each was given up on paper.

| option | why not |
|---|---|
| Split each log, and copy its identities | Both regions must seal the moving pages first. A cut between the two seals refuses most events until the heal, and the table can be 2 GiB |
| Move only pages that neither region knows, by an agreed filter | The same seal. Old disks that are resumed in a cut also take such a page in its old log, and their tail would count twice |
| Route by the event's time | The same doubt, from that time on. A reuse with another time meets the other table, and so do lists of batches and reserved pages |
| Agree, source by source, on a page far ahead | A table that grows, and that every gateway and client needs. Old disks break it as above |
| Split the files while a region is stopped | Not live |
| Keep four tables, and store the events elsewhere | A second commit for every batch, and ranges that must join two logs |
| **The source's name says how many logs it uses** | Chosen |

So `ShardOf` is still a pure function of the identity and the founding. No state moves and nothing is agreed: a stale client, gateway or disk can only be refused.

**The price is that a name must change.** A `Producer` with a fresh name takes the tag when it is made. It first did so between two batches, and a program that replayed its events under `Source()` then counted some twice. The Kafka source, `send` and programs with names of their own stay on the founding logs until someone tags them, at a point where nothing will be resent.
A cluster that is fed mostly from Kafka gains nothing by itself.

The tag was first `#shards=20`. A user's source could already have that, and would have changed its log at the upgrade. It now has twelve random letters.

Leases and prices stay in the founding logs. Moving them would have touched the terms, the confirmation of reads and the streams, and four logs [did better at reads](runs/separate-machines-again.md) than 14.

## How a range learns of a log

[`growth.go`](../internal/log/recovery/growth.go) has the steps, and `models/growth.pml` checks them.

| question | chosen | instead of | why |
|---|---|---|---|
| Where is the count? | In log 0, and in each of its frames and greetings | The plan | A plan may be old |
| When does it rise? | Once the added twins are both open, and [each has merged an entry of the other's](#a-cut-that-catches-a-log-half-added) | With the operator's order | A cut after the order would stop the region's own watermark, and every load of a range |
| How many at a time? | One | All | Then at most one log is half paired when a region is lost, and the count is a number and not a set |
| What is a range's position in a log that it has yet to hear? | Its watermarks of the moment before | Zero | Every answer would be partial for a round of pulls |
| When do a log's actors start? | With the node, all 64 | With the plan | They sleep, as on any node without that log |

## What failed

The simulator's seeds from 500000000 add one to three logs in the storm.

- A node with only keepers never reported to an added log, so a rebuild of that log never had its third checkpoint.
- Only nodes with ranges hear the settings. Where log 0's nodes had none, nobody told the planner.
- Status waited for added logs to compare ranges, of which they have none.
- A log that had recorded its twin and not yet opened kept that life's record when the twin was wiped, and refused the new one.
- Two unpaired foundings of one log, as after a boot without volumes, waited for each other. The first fix let any unopened replica give way, and so lost logs that the twin had opened with.
- A log that opened just as its region started over was left out of the rebuild, which then never ended. Status now asks for it to start over too.
- An unpaired log with a stray replica showed in status as `both_empty`, which held a rebuild back.
- On real processes some answers had a watermark of zero: a log can be counted before it has merged any of its twin's entries. No seed had minded, as that is only partial. The range now keeps its floor.
- After a restore, one disk from after the backup brought an added log back, since no other replica had that log. It was counted, and stranded every range. A log is now counted only if the ranges can follow it, and status names such a disk.
- **Seed 500001145 counted events twice, and the cause needs no growth.** A restore went on without a node, which returned with later checkpoints. The empty twin was rebuilt from that strayed copy, and so came to agree with it.
  A script did the same in 3 of 6 seeds. A rebuild now waits for a sound copy, and strayed copies no longer clear each other without an operator.
  Preferring a sound copy only if one had been offered was not enough for that seed.
- Seed 1509007054 was stuck. An override lost the entry in which a pairing log had asked to be recorded, so the log was refused, and opened so. Its twin could then never open, and the log could never drain, which held up a rebuild of the whole region.
  A log that is refused beside a twin that has never opened, and holds nothing, now draws a new incarnation and pairs again as on empty disks. Letting it drain was not tried: a region would be rebuilt for the sake of an empty log.
- Seed 510009294 was stuck. Two disks went back to a new log's first entry, and went on with another founder under the same lineage. The replaced founder had never opened, and [now gives way](bugs/LOG-55-an-added-logs-founder-stays-astray.md) to the admitted log.

## A cut that catches a log half added

In [the eighth check](runs/promises-eighth.md#the-repeat-at-d), no node of east was ready from a crash until the heal. No seed had minded, since the simulator asked neither for readiness nor for the verdict in a cut.
A sweep of 60 cuts, 25 ms apart and each followed by a crash, showed it in 9, and found the last row below.

| seen | cause | change |
|---|---|---|
| `ranges are loading or catching up`, and a twin's watermark of zero | The log was counted before it had merged anything. The floor that hides this is in no checkpoint, so every range that loaded in the cut lacked it | Twins that exchange entries are counted only once each has merged one. Readiness asks only the founding logs for the twin's entries |
| `log shard 5 is 1799436807 s behind here` | An open log's first commit time waits for the twin's clock | A log that is being added, and has no commit time, is not behind |
| The region "was wholly down", with an offer of `region resume` | Every new log is muted until it hears its twin's zones | An added log has no prices, so it reports neither that nor a lack of support |
| The verdict `unavailable`, and the metric behind the alert for refused events | The log refuses events until it is counted in both regions | The notice of growth says so alone |
| Routes gave the tag of a log that refused events until the heal | The planner took a counted log for open whenever it had no leader, as in the election after a crash | It waits while most replicas are about to elect one, and takes its word back if the next leader is still being added |

Saving the floor was the other way. In the position itself it would be taken for how far the twin's log is merged, by which the feed drops events. Beside it, a range that loads an earlier checkpoint would still have none.

Afterwards 240 such cuts left every node ready, with and without a witness; 60 had passive standbys, and 60 crashed a whole region.
Twins that can't exchange, as when both have lost power, are still counted with nothing merged. If a cut follows at once, their ranges were ready, with a twin's watermark of zero, until [log 0 came to record the floor](bugs/LOG-50-a-watermark-of-zero-in-a-cut.md).

## Measured

**Whether a grown region of 100 holds 80% of one founded at that size has not been measured.** For tagged sources it has the same number of leaders.

| | |
|---|---|
| Simulated, 3 → 100 nodes and then 4 → 20 logs, under 200 sends a second | The nodes had their shares in 21 s, and all logs took events within 39 s more. The oldest watermark was 1.4 s, and no range lacked a publisher for over 0.15 s |
| The busiest node's messages a second after that | 358, against [351](outgrowing.md#messages-by-kind) if founded so, and 680 with four logs |
| Cores of 2 × 3 nodes that add no log: `bench --scale 0.03`, 12 s, in turn | 0.74, 0.55 and 0.60 before; 0.72, 0.55 and 0.61 after |
| 2 × 6 processes on three cores, 4 → 8 logs, at 40,000 events a second | 8 s. The p99 of acks was 80 ms, and of single reads 43. The recount was right. This run found the watermarks of zero |
| The same, 4 → 12, while other jobs shared those cores | It was slow before the order, and collapsed once that was given: acks took up to 37 s, and the command timed out. The recount was right |
| The same again, with the cores full of jobs at idle priority | 14 s. The oldest watermark was 1.7 s, and the recount was right. The p99 of acks was 403 ms, and of prices 3.0 s; both were worst in the last seconds, after the growth |

## More than 64 logs

The limit is now 128, since 100M events a second need about 100 logs. Raising the constant alone would have moved identities: version 5 took a tag with a number above 64 as no tag, and stored such names on the founding logs.
So those numbers have another mark. A Go client of version 5 still writes the old one, and its sources then stay on the founding logs.

`TestScale` with 100 logs on 24 nodes stayed healthy through a start, deaths and a rescale, with no watermark over 1 s old. Six real nodes on three shared cores added logs up to 72, and were then too busy to elect leaders.
A cluster founded with 66 logs took 2.7 cores at 4,000 events a second, and its recount was right. No tagged source above 64 has been recounted on real nodes.
