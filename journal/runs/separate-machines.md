# Power cuts and reads, on separate machines

## The questions, written before the runs

1. Log segments are now [reused and overwritten](../log-syncs.md), and [recovery](../lives.md) is a new design. One machine can only model a power cut.
   When machines really lose their unsynced writes (one, a majority, a region, both regions), is every acknowledged event kept, and does each log come back with no operator?
   The smallest cluster that can tell is 2 × 3, with a machine for the senders.
2. At 49e901c7 the standard reads collapsed 2 × 12 one-core machines to 0.12M events a second, and 2 × 48 to 36,000. Reads now share one quorum read, and excess reads are shed.
   Do those clusters carry the standard load with its reads, the larger also through the loss of a domain? If not, do they level off or collapse, and what fills first?
   One machine has neither the cores nor the cost of a packet.

**The answers.** No event was lost, and no log needed an operator. Neither cluster carries the standard reads. Both now keep 87 to 98% of their intake, and on the larger the first bottleneck is the three voters of log 0.

All are single runs, on virtual machines that share their hosts and differ in speed by a factor of two, with 80 ms between the regions and windows that were not full.
Traffic goes through tunnels, so a packet is costly: a full one-core machine left its node 0.2 to 0.35 of the core, and its host took up to a quarter, or on a few a half. `scripts/fleet` needed no change.

## Power cuts

At 65dfafcd, on six machines of two cores, for 590 s. `test/outside/record.py` ran beside `bench --scenario kill-region --scale 0.25 --cells 100000 --reads 0.1 --ping-life 5s --seed 108`.
A cut kills the programs and drops what they had not synced. It keeps or drops a block of 4 KiB whole, so it tears none. It leaves `/dev/shm`, so the marks were deleted by hand unless the table says otherwise.

| at | cut | down for | marks | tails that were reused files | every log admitted | every range served |
|--:|---|--:|---|--:|--:|--:|
| 60 s | One node | 8 s | erased | 4 of 4 | never dormant | throughout |
| 90 | Two of the west | 8 | erased | 8 of 8 | within 6 s | 5 s |
| 136 | The east | 8 | erased | 12 of 12 | within 6 | 6 |
| 191 | Both regions | 6 | erased | 18 of 24 | 6 | 11 |
| 241 | One node | 6 | kept | 0 of 4 | never dormant | throughout |
| 266 | Two of the east | 6 | kept | 8 of 8 | never dormant | 6 |
| 307 | The west | 6 | kept | 12 of 12 | never dormant | 9 |
| 357 | Both | 6 | kept | 12 of 24 | never dormant | 12 |
| 412, 420 | Both, and again while dormant | 4, 4 | erased | 12, then 0 of 24 | 8 | 15 |
| 472 | The west | 35 | erased | 0 of 12 | 9 | 14 |
| 552 | Both | 5 | erased | 12 of 24 | 8 | **26** |

Times count from the restart, by status. A tail counts as reused if its file was born before the segment ahead of it was last written.

**The recount of 293 million events was right.** The outside check had 5.6 million acknowledged events, 104,000 reads of cells and 460,000 multipliers. It broke no rule on events, windows, epochs, steps or caps. **But it failed**, and was not run again:

| rule | cases | what they are |
|---|--:|---|
| `during_read` | 30 | A step's date lies up to 26 ms outside the read, by the recorder's clock. Nodes' `as_of_ms` were up to 26 ms past the end of a read, so these fit the skew of the machines' clocks. The rule assumes one clock. `as_of` held |
| `history_scan` | 250 | The benchmark's prices made the scan 2 GB long, and the recorder ran out of time with 24 ranges unfinished. All 250 lie past the scan's end in those, and are in the history. The benchmark's cells were left out of the scan before judging |
| `delivered` | 132 | The recorder's stream to the first node to be cut hung for its timeout of 30 s, as no one closed it |
| `recovered` | 5 | **The west's**, below |
| `fresh`, `delivered`, `served` | 8,879, 528, 219 | **The same** |

**A busy region catches up too slowly.** The west's machines were about three quarters busy. After the cut at 307 s, west-3 never had all of its standbys before the next cut, 45 to 50 s after each restart. The east needed about 26 s.
Its checkpoints stayed missing, and the west's logs grew to 370 MiB each, against 17 in the east. Each restart then took longer. After the cut of 35 s the west stayed about 38 s behind the east until the load ended, and it was healthy 30 s after that.
The suspects are two jobs that both take only what live traffic leaves: a standby's replay, and the twin's backlog. That was not measured apart.

## The standard load, with its reads

At 7975ac88, built to count its messages by kind, which took up to 5% of the busiest node's CPU. Two senders, with a Go client each. The watch added 1,600 cells a second. The runs on 2 × 48 followed each other on one cluster.

    scripts/fleet serve --shards 14                                              # 4 on 2 × 12
    scripts/fleet load b --scale 1 --fill 5s --settle 3s --duration 45s --seed 202 --start-at $T

| run | events a second, of 2M | worst 10 s | shed | cells read a second, of 100,000 | oldest watermark | wrong |
|---|--:|--:|--:|--:|--:|--:|
| 2 × 12, 60 s | 1.79M; 0.12M at 49e901c7 | 1.08M | 3.9M | 11,500 | 8 s | 0 of 126M |
| 2 × 48, 45 s, settling for 12 | 1.73M; 36,000 at 49e901c7 | 1.15M | 2.0M | 20,800 | 12 s | 0 of 98M |
| The same, 80 s | 1.96M | 1.92M | 0 | 40,100 | 11 s | 0 of 170M |
| **The same under a cap of 1.0**, 40 s | 2.00M | 2.00M | 0 | 90,800 | 4.9 s | 0 of 90M |

**All miss the gate.** Acks took seconds in the first three, and had a p99 of 138 ms in the last. In the first run on 2 × 48 the west's own intake fell to 44,000 a second for some seconds at the end, so a collapse is not ruled out.
The first two began on new clusters, whose logs refused part of the fill. No run had no reads, so what events alone cost on these machines is not known.

### What fills first

**1. Log 0's voters, asked about the caps.** In the run of 80 s, they were six of the seven busiest machines: 88 to 96% busy beside a median of 63%, with 9,000 to 14,000 messages a second each. Five held no lease. In the profiles of the two leaders, the mesh's reading and writing is about half, and the confirmer 5%.

| a second | with surges | under the cap, where no read asks log 0 |
|---|--:|--:|
| Probes, and their answers | 86,100 | 44,500 |
| Questions to leaders, and their answers, passed on or not | 17,700 | about 3,000 |
| Roll calls | 6,400 | 4,800 |
| Pulls and their answers | 6,000 | 5,500 |
| Raft's appends and acknowledgements | 2,600 | 2,600 |
| Calls that read, from clients; and relayed | 25,400; 4,600 | 25,800; about 1,400 |
| **The busiest node's messages** | **12,500** | **2,200** |
| The east's leader of log 0: its machine, busy | 93% | 27% |

So the quorum read spread the leader's load over three machines, and left the leader as many messages as ever. [Its bound](../quorum-reads.md) of 20,000 probes a second is far above what one of these machines can answer.

**2. Lateness multiplies the questions.** In `serve/query.go`, a read that has waited 10 ms probes every voter and asks the leader, and one that has waited 50 ms asks every replica, who pass that on. None of this has a budget.
The voters' goroutines waited 8 to 44 ms to run, so that was the usual path: each leader sent about 3,000 confirmations a second. Admission can't help, as these are not requests.

**3. Log 0 also carries events,** so every watermark waits for those machines. That fits the seconds that acks took, and the west's partial reads.

**4. A wide read fails if one node refuses.** Nodes refused about 5% of the calls that read, and clients got 40% of their cells. A read of 300 cells asks nearly every node with a range, so the others' answers are wasted.
Under the cap 2% were refused, by a few machines whose hosts took up to 37% of their time, and wide reads still failed. On 2 × 12 nodes refused 14%, and clients got 12%.
There a probed cell had no multiplier through the Go client for the whole run, while the watch, over HTTP, had no gap over 2.3 s and nothing partial. The client's own throttle is the suspect.

On 2 × 12 every machine is near full (56 to 91%), and probes with their answers are 20,000 of about 30,000 messages a second.

### A domain away for two minutes

The standard reads did not hold, so this had a tenth of them, as at 49e901c7. A domain of 16 in the east was partitioned for 120 s. **It misses the gate, and has no recount**: the cluster was given up before the west's sender had finished.

| | oldest watermark in the east | at 49e901c7 | partial |
|---|--:|--:|---|
| The loss | 6.0 s | 9 | from 3 to 21 s after it |
| Meanwhile; nothing was replaced | 4.8 | 20 | from 50 to 67 s, and 89 to 96 |
| The return | 7.5 | 56 | for 23 s |

The east took at least 71% of its events in every 5 s, and its acks had a p99 of up to 3 s. The watch's longest gap in multipliers was 6.9 s.

**The run spoilt itself.** It was the fifth on its cluster, each with cells of its own, and at 7.8M cells the west's sender had used up its share of them. Status had warned a minute before. That may also be behind the two middle spells. Three things are worth a look all the same:

- That sender's intake fell to nothing, though only events for new cells are refused. Its window probably filled with batches that it was retrying.
- The room for cells fell from 13M to 9M in all, while the median node used 0.8 GiB of 4.
- The east refused new cells a second after the domain was lost, as it had at 49e901c7. That is still unexplained.

### What to build next

1. Take the caps' round off log 0's voters, or thin it: each lease log's voters could ask for all of their readers, or rounds could be spaced by how long they take. The cap's run shows what that is worth.
2. Give the hedges of a confirmation a budget, and a delay that follows the round trip.
3. Fewer probes and calls for each read. Even under the cap there are nearly two messages of confirmation for each call, since a node's leases lie in many logs.
4. Let a wide read go to the standby of a node that refuses, or refuse it whole before any node works on it.
5. Let a standby and a backlog catch up on a busy node.
