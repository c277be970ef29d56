# Wake-ups

The baseline did about 85,000 events per CPU-second at scale 0.1, against a target of 200,000. The first guess was that the work for each event was
too slow. It was wrong: a cluster with no load used 0.45 of a core, nearly half of the whole budget. Most of the cost was threads waking up on cold caches to do very little.
[journal/runs/one-machine.md](runs/one-machine.md) have the final figures.

## Fewer occasions to wake

Single runs of 15 to 25 s with `--fill 2m`, on a quiet 8-core machine:

| change | events per CPU-second |
|---|--:|
| The log commits on a beat of its own, every 25 ms: the first design | 85,000 |
| The client gathers writes for 50 ms, and the log commits when they arrive (`31b4a30`) | 131,000 |
| Timers may be 1 ms late (`64d0e39`). Go's monitor thread, napping for 20 µs at a time, had been 18% | 168,000 |
| Calls over HTTP/1.1, a client's lanes on one beat (`b7dae60`), the feed's buffers reused | 193,000 |

Of the 1.04 cores left, counting was 15%, HTTP 12%, syncing the log 11%, messages 11%, the scheduler 10%, encoding checkpoints 9%, the feed 7%,
the monitor 7%, the shards 6% and etcd 3%. Two shards in place of four gave 224,000.

## Fewer threads to wake

A fixed `GOMAXPROCS=1` had given 161,000 against 131,000, with an ack p99 of 79 ms, and can't carry a real load. So `platform/cores` follows the load: one core while a node
uses under 0.3 of one, and all of them on a burst, on a stall, or before work on a checkpoint (`4366889`). The feed also stopped parsing fresh entries a second time (`e57ede2`).

On a machine busy with other work the first of these showed no gain at all (138,000 and 137,000). On a quiet one, single runs in turn still varied more than the
changes did. What settled it was to run all the variants at once, on 6 cores each, and rotate them. Four rounds of 15 s with `--fill 30s`, in thousands:

| variant | rounds | kept? |
|---|---|---|
| Before (`8972978`) | 186, 203, 200, 190 | |
| After (`e57ede2`) | 217, 237, 229, 216 | Yes |
| and profile-guided optimisation | –, 242, 233, 226 | No: 2 to 4%, for a much longer build and a profile to keep fresh |
| and timers 3 ms late | 210, 245, 249, 235 | No: about 4%, and the monitor would be slower to free a core that waits in an fsync. One run alone had said 16% |
| and two shards | 244, 278, 275, 265 | Left to `--shards`: four leave more room to grow, and the gates were tested with four |

Syncing 26 KB took 438 µs of CPU when appended, 415 into space from `fallocate`, and 289 over zeros written beforehand (150 syncs each, on a busy machine). The last
doubles what is written, to save about 4%, so it wasn't built. Nor were shared beats for etcd and the coordinator: they are 1.6% of the final profile.

## One beat for all senders

With a client for each source the figure was only 105,000. Each of 4,000 requests a second woke a node by itself, and since they never paused, each log committed 33 times a second in place of 20.
Now every client's beat goes by the time of day, and a leader commits once that burst has paused for 2 ms (`6ce3400`). The same commit brought [express connections](api-transport.md#a-stream-after-all).

- The first version waited a fixed 3 ms. With a client per source its ack p99 was 77 to 80 ms, as the end of the burst missed the commit. Waiting for the pause gave 65 to 66 (in other runs, with more cores for the senders).
- A sender that misses the beat has waited once already. So `--commit-every` became an average, and one entry may be early.
- A node's timers fall 15 to 30 ms after the beat. The guess was that sharing the senders' wake-up would be cheaper. It gave 265, 283 and 254 against 273, 265 and 254, and was 30 ms less fresh.
- The price is that a lone write waits too, 25 ms on average. Letting it go at once would give each quiet sender a commit of its own.

Then the rest of the fixed cost. Eight variants at once, on 4 cores each, rotated; a shared client, `--fill 20s`, 15 s; in thousands. Each trial is to be read against its own first row.

| variant | rounds | kept? |
|---|---|---|
| The first trial | 273, 265, 254 | |
| Socket calls that don't wake the monitor thread | 273, 280, 264 | Yes (`5eef7c6`), and [measured again](cost-of-an-event.md#the-tricks-that-gained-little) |
| Segments preallocated | 270, 278, 262 | Yes (the same) |
| Timers 4 ms late | 279, 282, 279 | No: 6 ms more on the ack p99, and a slow fsync would hold the only core for longer |
| Always one core | 261, 275, 258 | No |
| Huge pages for Go's heap; for the code | 272, 276, 251; 261, 270, 250 | No |
| The second trial | 275, 252, 295 | |
| All of the above together | 326, 301, 342 | No: 8 to 26 ms more on the ack p99 |
| `GOGC=300` | 272, 227, 285 | No |
| Two shards; one | 318, 306, 331; 354, 336, 371 | Left to `--shards` |
| The third trial | 186, 269, 257 | |
| The two that were kept | 194, 278, 282 | Yes |
| and timers 3 ms late | 198, 294, 287 | No |
| and the core given up before each fsync | 199, 292, 275 | No: it needs the runtime's private functions, for no CPU saved |
| and huge pages for the heap | 208, 304, 295 | No: 5% here and 1% above, and first use of a huge page can stall |

The feed's unpacking and sorting went from 27 to 37 ns an event to 19 or 20 for spans of 500, and from 37 to 26 to 29 for spans of 50 (`6dcdca9`; `go test ./internal/log/feed -bench Split`).

**Not built.** One shard is the most that sharing fsyncs and messages among shards could save, and that is 26 to 33%. A journal in front of all of a node's logs would get only the fsyncs' part of it, about 9% by the profile,
and write every byte twice. Reusing old segments makes a sync cheaper: 26 KB took 225 to 235 µs of CPU over old blocks, 211 to 217 with `O_DIRECT` too, and 367 to 389 appended. But both models of a power cut
rest on files that only grow. Having one replica encode the checkpoint for both would save 3%.

**Short trials flattered the result.** They put a client per source at about 220,000, and reads at 215,000. With full windows and 32 cores in sight, those were 188,000 and 185,000.
Which of the two differences costs more was not found out.

## The single read's tail

At scale 1 its p99 was 15 to 31 ms, against a gate of 20. A range put off each second's step until it was next used, so the first reads of a second paid for all
ranges at once, while the feed took every core. Now a busy range steps when the feed reaches it, the feed takes cores in proportion to its work, and huge pages are
touched in the background and not under a range's lock (`4809750`). These were measured together, and with the changes above, so which mattered most is not known.

Scale 0.75, six nodes with `GOMAXPROCS=4`, `--fill 20s`, 30 s, alternately:

| | single read p99, ms | 300-cell read p99, ms | server cores |
|---|---|---|---|
| Before (`8972978`) | 13.3, 11.5 | 38.5, 31.5 | 5.0, 4.7 |
| After (`e57ede2`) | 10.2, 9.9 | 22.1, 20.1 | 4.5, 4.1 |

Up to 5 ms of that is the client waiting for other reads to share a request. At scale 0.1 the tail is longer than the baseline's: 12 to 14 ms against 10 to 11,
and 27 to 31 against 13 to 16 for 300 cells. Sharing one core with the feed is the likely reason.

## The half beat

On separate machines the ack p99 was 113 ms against a gate of 100, and up to 50 ms of it was the wait for the beat. The beat saves a cost that is fixed, which matters little beside many events.
So a lane that has 3,000 leaves on the half beat too (`6d052c2`), and `--commit-every` went from 30 to 20 ms. At scale 0.1 a lane seldom has that many. Scale 0.7, a short fill, alternately on 7 cores of a busy machine:

| | ack p99, ms | fresh p99, ms | server cores |
|---|---|---|---|
| Before | 73, 66 | 302, 307 | 2.59, 2.36 |
| After | 52, 48 | 240, 253 | 2.64, 2.75 |

That is about 0.2 of a core, or 4% of the full load. Each client judges by its own lanes, so a heavy load from many light clients still waits for whole beats.

**It was removed from the client** once the gate on separate machines had become 250 ms, and an event had become cheaper beside a commit. The full load with its reads on 6 cores, at 9e6c264c, in turn on a machine that ran nothing else:

    scripts/on-cores 6 DIR --scale 1 --fill 1m --settle 20s --duration 40s

| | thousand events per CPU-second | ack p99, ms | single read p99, ms | the busiest node's messages a second |
|---|---|---|---|---|
| With half beats | 492, 481, 535 | 41, 49, 38 | 17.6, **22.6**, 14.8 | 2,020, 2,425, 1,999 |
| Without | 526, 490, 515 | 65, 67, 65 | 12.6, 15.8, 12.2 | 1,794, 1,783, 1,719 |

The gain in CPU, 5% by the medians, is within the runs' range. It decided the matter that acks have room under their gate and reads had none. Every recount was right.
A gateway still lets plain clients' writes go on a half beat, which was not measured again.

The 5 ms for which reads gathered stayed at that time, on arithmetic alone. [Measured later](read-tail.md), 2 ms was better.

## A step between one thread and all

With a client for each source and 32 cores in sight, one profile had Go's scheduler at 21%. A trace of the governor on 7 cores showed why: every piece of checkpoint work gave a node all its threads for half a second,
and the same load then cost about a third more. With more cores, that could be enough to keep the node from looking calm again. Now such work gets four threads, only while it lasts, and so does a moderate load (`8590d24`).
The scheduler then had 7%. In thousands of events per CPU-second, on a quiet machine:

| trial | variant | runs |
|---|---|---|
| 3 minutes in the windows | `83d1207`; `a63887a` | 185, 177; 187, 174 |
| | the latter with `GOMAXPROCS=4`; on 3 cores; with `GOGC=400` | 196, 199; 229; 183 |
| Full windows, alternately | before the step | 195, 211, 183 |
| | after it | 206, 207, and 175 under a profiler (which had made `a63887a` 135) |

The gain is within the spread of those runs. It was kept for the profile, and because the cost no longer feeds itself.

## Standbys that nobody reads

A range counts in rounds of 4,096 events while it is unread, and of 256 otherwise. To save a request, the client sent parts of each 300-cell read to standbys, so none was ever unread. Now only small reads do that,
and a delivery is counted in one round, which leaves no rest for the next read (`a63887a`). Side by side at scale 0.35 with reads, on an overloaded machine: 2.22 and 2.22 cores before, 2.15 and 2.12 after.
Doing the same for small reads gave 0.81 cores against 0.79 at scale 0.1 with only the probes.

## Tried again, and not kept

On 7 cores of a busy machine, with a client for each source unless that is said. None of these was committed.

| idea | measured | |
|---|---|---|
| Profile-guided optimisation, side by side, in thousands | 338, 362, 335 against 358, 346, 333; at scale 0.3 with reads, 446, 474, 482 against 459, 481, 482 | No gain |
| Holding a node still for 2 or 4 ms when a burst begins, to take its requests in a row | 7% in two pairs of runs. Switched on and off each second within one run: 0.92 and 0.94 cores against 0.93 | The first was noise |
| Pinning each node to a core, from outside | 245 and 225 against 218 and 212 | Left to the operator: a node can't know which core is free |
| Three shards, side by side | 352 and 341 against 340 and 323 | Left to `--shards` |
| A flatter directory of actor tables, as finding a table's page had 6% of a profile at scale 1; loading it ahead instead | 143 and 139 ns an event; 130 and 128; against 126 and 128 | The time was the wait for memory, and only showed there |
| Counting all shards' events in one round | 111 ns an event against 126, in the windows' own benchmark | 2% of the whole, and reads would wait for the round |

Two clusters on the same 7 cores each gave about 340,000 where one alone gave 211,000. So much of the cost at a light load is that of waking an idle core, and only figures taken in the same way compare.
