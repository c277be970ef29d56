# What a node's logs share, and what an idle one does

**The problem.** Six idle nodes took 0.32 to 0.38 of a core against a target of 0.15. Logs, messages and the runtime were half of the profile at scale 0.3.
And a cluster can [grow to 100 nodes](outgrowing.md) at full speed only if 16 shards cost little on three. [Earlier work](log-syncs.md) had found the profile flat.

**The outcome.** Idling costs 27% less, and an extra idle shard 57% less. At scale 0.3 the gain is about a tenth. **The idle target is missed, and a shard with traffic costs nearly what it did.**

All figures are of 2 × 3 nodes with their etcd, on four cores of a shared virtual machine with a load average of 60 to 190, and a real disk. Equal runs differ by a fifth.

## The counts, and the floor

`scripts/traffic` gives the messages and packets, and `perf stat` the rest. A second, in the whole cluster, before → after:

| | idle, 4 shards | idle, 16 | scale 0.3, `--reads 0`, 4 |
|---|--:|--:|--:|
| Commits | 80 → 40 | 320 → 160 | 240 |
| Syncs | 240 → 120 | 960 → 480 | 720 |
| Raft's messages | 320 → 240 | | about 1,000 |
| Shipments and receipts | 115 → 80 | | about 280 |
| Leases; the word of the caps; knocks | 80; 120; 38 | | 80; 100; 39 |
| All messages | 730 → 610 | 2,770 → 2,290 | about 1,900 |
| Packets between nodes | 1,220 → 870 | 3,020 → 1,480 | about 3,400 |
| Context switches | 5,400 → 4,000 | 10,200 → 6,200 | about 11,000 |

A commit needs three syncs of about 140 µs and six messages of about 65, on cores that have gone cold: 0.8 ms. It took 1.7 to 1.9 ms in all.
So the floor for this protocol is 0.03 of a core when idle, 0.19 at scale 0.3, and 0.26 at the full load, where each shard commits 40 times a second.

**With 1, 4 and 16 shards, idling took 0.19, 0.32 and 0.74 of a core, so about 0.15 doesn't depend on the shards at all.** No change to the logs alone can meet the target.

## Before and after

| | before | after |
|---|---|---|
| Idle, 4 shards, side by side: cores | 0.348, 0.378, 0.366 | 0.262, 0.269, 0.262 |
| Idle, 16 shards | 0.834, 0.881, 0.775 | 0.456, 0.489, 0.458 |
| **An extra idle shard** | 0.039 | 0.017 |
| Scale 0.3, 4 shards, active standbys, in turn: thousands of events per CPU-second | 466, 385, 413 | 470, 451, 455 |
| The same with 16 shards; another pair, with default standbys | 255; 242 | 251; 310 |
| **An extra shard at scale 0.3**: cores | 0.07 to 0.08 | 0.045 to 0.09 |

The first figures under load were taken with `perf stat` at a fixed time after the start, which often fell in the benchmark's fill. They showed 11 to 16%, and were thrown away. These are the benchmark's own.

## Each change by itself

| change | measured |
|---|---|
| One worker for a node's logs, which holds their messages until a pass ends, and then starts their writes | Idle, one pair each: 0.361 → 0.371 cores with 4 shards, and 0.845 → 0.774 with 16, with a sixth fewer packets. Under load it has no sound figure of its own |
| An idle log ticks and commits every 200 ms, all at the same time of day, and a receipt shares a shipment's packet | Idle, on top of that: 0.328 → 0.282, and 0.712 → 0.464. Shard 0 was still kept awake by the poll for caps |
| An entry is no longer copied into each of Raft's messages, and frames are parsed where they were read | Not measured apart. Those steps had been about 2% of the profile at 0.3 |
| The budgets' survey asks its samples before it looks at an event's kind | 12.2, 11.7, 13.6 → 7.8, 10.8, 10.0 ns an event (`BenchmarkTake`). Counting leading zeros in place of the shift gained nothing |

**The shared worker** must not let one log's long turn, such as restoring a snapshot, depose the others' leaders. So a turn of over 2 ms brings in another worker at the next message or timer, and within 50 ms at the latest.
The first version took a relief worker that had left for one that was still there, and its test found that.

**An idle log** would have left its followers up to 400 ms behind, since they learn of a commit from the next entry. So its leader announces each commit, and gets no answer. Followers count the ticks that they slept through, so elections come no later.
Three things were wrong at first. The simulator's scripts led to them:

- The hold on an unconfirmed leap of the clocks was counted in ticks, and so lasted four times as long.
- Holders waited 100 ms longer for every grant before they looked for a new leader. Now they do so only for an idle log's.
- A renewal that changed its bids waited for the slow beat, and a starved publisher was relieved too late in 2 seeds of 16. Such a renewal now wakes the log.

## What was not built

**Closing time without an entry.** Leases are renewed in entries every 400 ms, so at best half of the five idle entries a second would go. Each would become a message to the same followers and the same twin, and a frame for each range, which is about two fifths of an entry's cost.
That is under a third of an idle log, or 0.02 of a core. For that, a position would no longer be an entry's commit time, on which the checks for lost and rival histories rest. As it is, every watermark is a synced entry's, and nothing new needed a model.

**One sync for all of a node's logs.** With 16 shards at scale 0.3, syncs are about 10% of the profile and writes 3%. A shared journal would save three quarters of the first and double the second; with 4 shards it would save nothing.
Most of an extra shard is its own Raft steps, entries, price steps and frames, so 16 would not have become cheap. Syncing one file to flush the others' ranges works only on some file systems.

**Whole beats only.** Clients' half beats double the commits at the full load. In one pair at scale 0.6, a build without them took 1.46 cores at an ack p99 of 72 ms, and one with them but without the shared worker 1.79 at 64 ms.
That is the largest saving left here. But [separate machines needed the half beat](wake-ups.md#the-half-beat) for the gate on acks, so only they can decide it.

What is left when idle: the mesh 22%, the shards 13%, the feed 10%, Go's scheduler 10%, the logs' writes and syncs 10%, etcd 8%, reports 6% and the collector 4%.

## Messages as the region grows

Real processes, idle, with 4 shards. Sent in a second by the busiest node for each kind:

| nodes a region | 3 | 6 | 12 |
|---|--:|--:|--:|
| Raft | 50 | 25 | 20 |
| Pulls | 0 | 20 | 40 |
| Answers to pulls | 0 | 50 | 70 |

Raft's follow a node's replicas. **Pulls are bounded, but not flat**: answers rise with the readers until the pace slows. [The simulator](outgrowing.md#messages-by-kind) counts 764 in and out at 48 idle nodes, over the budget of 700, and 272 at 500.
The pace goes by the mean number of logs that a node follows, and the planner may give one more. Going by the most was tried, and taken back since the pace's tests put every log on three nodes.

## Three older faults

The new timing moved the tests' seeds onto these. Each also showed on the code before, and has a test.

- **Two versions of an identity that were merged into the same entry.** The first could not be read yet, so it was taken to be trimmed, and the second was declared as a gap. The comparison now waits for the next entry.
- **An abandoned replica that lacked its side's last entry** joined the override at once, and left the other two without a quorum to ship that entry. It now first allows a second for their election.
  If they start further apart than that, status still names two histories and waits for an operator.
- **`events_left_out` doubled** when a new leader replayed the tail, in over half of the seeds tried.

## The fixed cost at 40,000 events a second

The target is 0.4 of a core for six nodes (`bench --scale 0.02 --reads 0`). **It is missed**: they took 0.68 to 0.78 on three cores of a busy machine, under a profiler, with a real disk.

Each log commits 20 times a second, once for each beat of the senders, and Raft sends the least that it can for that: 640 messages a second in all. Fewer commits would break the gate on acks. The profile is flat:

| | share | what might be done |
|---|--:|---|
| Reading and writing messages | 15% | Sending to one follower only every 200 ms would save an estimated 6 to 8% of the total, with its syncs. Acks would then wait for the other's every stall |
| The logs' writes and syncs | 8% | The same |
| The logs' ticks | 8% | |
| Applying entries | 8% | |
| The scrub | 3% | These logs are small enough to be read whole every 10 s. Reading less finds damage later |
| Reading /proc/stat of 32 cores, four times a second | 2.4% | A smaller machine has less to parse |
| Measuring the ranges' memory at each of the feed's beats | 1.9% | Half as often would delay the warning of a flood |
| Looking for due timers among 128 logs' actors | 0.8% | **Done**: only actors that have set a timer are looked at. It is now 0.2% or less, too little to show in the total |

Counting events by kind did not show by name in this profile, and was left as it is.
