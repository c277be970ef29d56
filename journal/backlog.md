# Draining a backlog: by replay, at the pace that live traffic leaves

## The problem

After a ten-minute cut at full load each region owes the other 600 million events. They must arrive within five minutes, without
starving live traffic, and each must count once even if both regions took it. A driver pings from the same cell some thirty
times a minute, so most of a backlog is repetition, and merging it by cell before sending should save a great deal.

## The two ways

**Replay** (`internal/log/replication/shipper.go`) sends the log's own bytes, exactly as it does for live traffic.

**Deltas** (commit 1f73e95, `internal/log/shard/backlog_trial_test.go`; removed in 54b4fec) merge a stretch of one shard's log into
checkpoint pieces: for each cell its totals, its counts by second, and each actor's first and last sighting. To stay exact it needs three things more:

1. **Every span's identity**, about 15 bytes, or the receiver would take a later resend for new.
2. **The receiver's identities, first.** A delta can't give an event back: take away one sighting, and nothing says whether the
   actor had another. So the sender must know, before it merges, which spans the other region took too.
3. **Those spans as they are**, to be compared event by event. That is what keeps `both` and clashes exact, so replay stays in any case.

## What was run, and what wasn't

Replay was run end to end, on real processes. **Deltas were not.** Both ways were run in one process, on one thread, on the benchmark's
traffic, through the real span, dedupe, piece and window code, with no Raft, disk, network or live traffic. One batch in a thousand had also
gone to the other region, cut in two. Both ways gave the same 870 or so readings (windows, distinct counts and all three shards).
So bytes and CPU are measured for both; **time to drain and harm to live traffic only for replay**.

The machine was shared and busy. Bytes repeat exactly; CPU is the range over all runs.

    git checkout 1f73e95
    GOMAXPROCS=1 go test -tags trial ./internal/log/shard -run Backlog -v -cut 10m -scale 0.05

## Bytes and CPU, for each event of the backlog

The receiver is one copy of the state, with the check of what came. "Packing" is the part of the sender's time that no implementation
could avoid: the trial borrows a whole `window.Range` to gather events, which also counts windows that nobody reads.

| 1-minute cut, scale 0.05 (3M events, three runs) | bytes | sender, ns | of it packing | receiver, ns |
|---|---|---|---|---|
| **Replay** | 9.49 | 8–9 | | 264–314 |
| Deltas of 1 s | 5.68 | 333–424 | 122–161 | 295–353 |
| Deltas of 10 s | 2.70 | 184–234 | 48–57 | 154–173 |
| Deltas of 1 minute | 1.79 | 194–232 | 44–57 | 117–136 |
| The same, all four shards merged together | 1.13 | 224–268 | 61–77 | 89–95 |

| 10-minute cut, scale 0.05 (30M events, two runs) | bytes | sender, ns | of it packing | receiver, ns |
|---|---|---|---|---|
| **Replay** | 9.49 | 7–8 | | 290–309 |
| Deltas of 10 s | 2.75 | 305–318 | 66–68 | 149–152 |
| Deltas of 1 minute | 1.80 | 234–253 | 48–50 | 114–131 |
| One delta of 10 minutes | 1.43 | 235–249 | 51–52 | 106–115 |

| 1-minute cut, one run each | replay: bytes, receiver ns | deltas of 1 minute: bytes, sender ns, receiver ns |
|---|---|---|
| Scale 1 (60M events) | 10.01, 278 | 1.71, 286, 136 |
| Flat popularity | 9.49, 357 | 3.07, 292, 227 |
| Sparse 64-bit ids | 14.79, 291 | 2.89, 252, 146 |
| Half of all batches sent to both regions | 9.49, 381 | 5.80, 92, 229 |

Identities are 0.03 bytes of those, with batches of 500; they grow as batches shrink, which wasn't measured. The receiver's figure flatters
deltas: they were loaded into an empty range, newest first, as a checkpoint is. Nothing exists to add one to a range that is serving.

## Replay, end to end

`twinsurge bench --scenario long-cut --cut 10m --scale 0.02 --sources 20 --fill 2m --seed 1`, six nodes on one machine, one run each.
This was before intake was throttled and the backlog's allowance doubled.

| cut | events merged | drained in | wrong | ack p99 | read p99 | server cores |
|---|---|---|---|---|---|---|
| 1 minute | 2.4M | 1.5 s | 0 | 43 → 42 ms | 17 → 14 ms | 2.2 → 2.5 |
| 10 minutes | 24M | 5.3 s | 0 | 45 → 174 ms | 20 → 81 ms | 2.4 → 4.9 |

An arrow leads from the ten seconds before the heal to the ten after. **The longer drain missed the gates for acks (100 ms) and reads (20 ms)
while it lasted**; no event was shed. It cost about 1 µs of CPU an event, over all nodes.

## The choice

We expected deltas to save bytes and cost CPU. They save five sixths of the bytes, and with two copies of the state they cost a little
*less*: about 0.5 µs an event against 0.6, or 0.3 with a sender that only packed. On these numbers alone they win.

We kept replay all the same.

- It is well inside the 16 bytes allowed, and the CPU to be saved is at most half of a cost that is paid for a minute, rarely.
- Deltas don't replace it, they come on top: an exchange of identities before each drain, a second kind of entry in the log and the feed,
  and a second way into the windows. All of it would run only after a cut, which is the worst time to run code that is seldom run.
- They pay only in stretches of ten seconds and more. At full load that is 2.5 million events of a shard, to be counted in one step
  if the watermark is to stay true. Replay goes in steps as small as the ranges can take.

**When to think again: a thin link.** Replay needs 6 GB each way after ten minutes at full load. By arithmetic that is 160 Mbit/s to drain in five
minutes, on top of 80 for live traffic. Below that, deltas of a minute are the answer, and would need 27.

## At full size: the readers were paying

At scale 1 on four 4-core machines a region (commit 8972978) the drain ran at 2 to 5 s of backlog a second, and nodes used 1.6 to 2.6 cores
against 0.8 before. Read p99 was 400 to 2,200 ms and ack p99 200 ms. Counting was 44% of the profiles, and there were three causes.

- **Old sheets were combined again and again**, 23% of all CPU. A sheet was combined whenever it had grown by half, which suits stragglers.
  A backlog brings several times a sheet's size in a moment. Now such a sheet waits up to 2 s, and is then combined once, never for a read's sake.
- **Reads did the counting**, 26% of all CPU. Up to 4,096 events waited in each range for whoever looked next, and a read of many cells paid that in
  every range. Now 256 may wait, and a large frame lets go of the lock every 2,048 events. With 256 everywhere, ranges that nobody reads went
  from 123 to 193 ns an event at scale 0.1, so they keep the larger rounds.
- **The allowance could find its limit only by doing harm.** It grew until the ranges lagged, and work done by readers never showed as lag.
  A heavy backlog was then held to four or five times real time, and the allowance only slows it from there. A light one still goes faster.
  A node that is keeping up counts on two cores at most, and one that isn't leaves a quarter of them.

    go test ./internal/state/window -run - -bench Backlog -benchtime 8x -scale 1 -fill 20 -reads 25000

| one run each, CPU for each event | all, ns | windows | of it inside reads | longest call, ms |
|---|---|---|---|---|
| before | 255 | 223 | 186 | 5.8 |
| after (`5e68269`) | 180 | 153 | 9 | 6.8 |

The windows were not full in these runs, so the backlog met only its own tallies. The longest call is no shorter: the benchmark
passes whole deliveries, where a node passes slices, and first use of a huge page is still a suspect. The pace is checked in simulated time
(`TestAHeavyBacklogDrainsAtASteadySpeed`). None of these figures says whether the gates hold at full size.

## What a drain still took from live traffic

The second full-size drain still had acks at 211 ms and reads at 250 ms. A tenth of the load on a tenth of the cores was far worse, which made it easy to study: six nodes pinned to
three cores, with their disks in memory, under `bench --scenario long-cut --cut 90s --fill 1m --settle 3s --fault-at 5s --seed 1` (the first row with a cut of 100 s and a fill of 3m).
One run each; times are the p99 of the worst 10 s.

| | drained in | ack | single read | 300 cells | fresh |
|---|---|---|---|---|---|
| before (`d29d64e`) | 17 s | 1,338 ms | 896 ms | 4,403 ms | 2,957 ms |
| only a light backlog goes faster | 27 s | 156 | 50 | 126 | 357 |
| and the other three changes, at 3.25 times real time | 32 s | 84 | 31 | 71 | 270 |
| as it is, at 3.5 times, and with cheaper requests from other work | 30 s | 67 | **22** | 30 | 245 |

- **"Light" was not light.** Any backlog could go at 512 KiB an entry, 1.7M events a second, whatever the nodes. That is no help at full size, and all the CPU at a tenth. It is now 2 MiB a second.
- **A backlog had entries of its own**, and a sender that came just after one waited out the 30 ms between commits. At full size most of the drain had acks near 95 ms, against 62 before it.
  Now the backlog rides in the entries that are made anyway.
- **A heal began with a flood**: a whole window of 8 MiB a shard, in shipments of 1 MiB. Now at most 2.5 s of log is out, in shipments of 256 KiB.
- **Touching a new huge page stopped the node.** A trace showed the goroutine that readies them running for 59 ms on end, while others waited 64 ms. A thread in a page fault keeps its share of
  Go's scheduler, and can't be stopped for the collector. Pages are now made resident by a system call, and a node with large windows keeps more of them ready. The worst
  intervals at full size were those in which memory grew, so we suspect the same there; that is not proved.

**Wrong guess: long holds of a range's lock.** Of the waits over 3 ms in two traces of one node, 23 were for a lock, 29 ms at most, and 795 were for a core. So reads were not sent to the other replica,
which is draining too, and can't give a multiplier anyway.

Single reads still miss their 20 ms by a little. Many of the long runs in the traces come at one moment of each second, when every range takes its sheets off the windows and combines the stirred ones;
spreading that out was not tried. Nor has any of this been run at full size. The speed can't go much lower: at 3.5 times real time, ten minutes take four to drain.

## The drain's two ends

The third full-size drain was worst in its first 30 s and its last 20. Its series shows what else happened then: memory grew by 9 GiB in the first, and 60 GiB of log were deleted in the last.
Each took about two cores more than the rest of the drain.

**Those peaks did not show at a smaller size**: at scale 0.2 on six shared cores the whole drain had single reads at 10 to 14 ms. With scale 0.3, and the six nodes pinned in twos to two cores each, it did miss
throughout, as the full-size drain's median did. One node was traced from end to end. What the traces showed:

| seen | at full size, by arithmetic | change |
|---|---|---|
| Goroutines waited up to 49 ms for a thread, while the feed, a checkpoint or the collector held them all. With none idle, Go also polls the network only every 10 ms. | The same, on three cores of four and a checkpoint | A busy node runs three threads more than it has cores, and the kernel lets the one that wakes go first (`28b196f`) |
| Deleting one segment of 8 MiB took 2 ms in the kernel on idle cores and up to 20 on busy ones, and a trim deleted them back to back. | 900 a node, on three threads at once | Five a second for each shard, or all at once if the disk is low (`fb9d54d`) |
| The arena gave slabs back with its lock held, and a range waited 23 ms for that lock. Making one resident again took up to 43 ms, as the host must back it. | More slabs come and go | Both are done in the background, and a slab is kept for 20 s (`e184dc5`) |
| The heap's goal grew from 590 to 950 MiB, and each new page was faulted in by whoever touched it. | About 1 GiB a node, with a range's lock held for much of it | Unsaved events lie in the arena (the same commit), and [the feed keeps less](overload.md#what-held-the-memory) |

`bench --scale 0.3 --scenario long-cut --cut 100s --fill 1m --settle 3s --fault-at 2s --seed 1`, one run each, on a machine that others used. Times are the worst p99 of the drain's four intervals.

| | drained in | ack | single read | 300 cells | fresh | memory grew by |
|---|--:|--:|--:|--:|--:|--:|
| before (`83d1207`) | 34 s | 87 ms | 29 ms | 62 ms | 240 ms | 3.4 GiB |
| all but the spare threads (and acks on the half beat, from other work) | 35 s | 80 | 32 | 65 | 235 | 1.9 |
| with them | 34 s | 64 | 18 | 41 | 219 | 2.0 |
| as it is (`9459e63`, with other work since) | 34 s | 61 | 14 | 29 | 210 | 1.7 |

So **only the threads are shown to help the tails**. The other three answer what grows with a node's size, and only a full-size run can say whether they were the peaks. Against the second of them: the second
full-size drain deleted as much without harm.

**The last three runs missed the ack gate**, in spells when the shared disk stalled every sync: the table's last, with 646 ms in its cut, and two with four nodes a region at scale 0.25, with 157 ms just after the drain and
4.2 s in the cut. In those two drains single reads had 13 ms at worst, and acks 63 and 208. We suspected the deleting, but most of the stalls came while nothing of ours was being deleted,
and a bare loop of syncs kept a p99 under 9 ms while a gigabyte was deleted beside it, at once or slowly.

The threads cost nothing that could be measured: 280,000 events per CPU-second twice with the first three changes and them, against 285,000 and 274,000, at scale 0.1 on three cores. A process with a CPU quota, or `GOMAXPROCS`, gets none.

The peak that was left after these was [reads standing in line on a busy machine](read-tail.md), as far as a later drain shows. The speed is now 3.3.

## No fixed speed

3.3 times real time was too slow where cores were idle, and too fast where they weren't. Since b2d3624 the rate grows or shrinks with the room that the region reports: the busiest node's cores up to four fifths,
the ranges' lag, and the longest wait for a commit (`internal/log/replication/backlog.go`). It has a floor of 0.6 times the log's own rate, or a machine that something else keeps busy would stay partial for hours.
The floor has a price. Six two-core machines that the full load alone kept three quarters busy drained 0.3 s a second, with acks at up to 440 ms and reads at up to 3.4 s.

[The runs](runs/catch-up.md) have the rest. On 20 one-core machines at half their capacity, acks stayed under a quarter of a second through every drain. But a drain now goes at the pace of the slowest machine,
so it took 25 to 54 s, where the fixed speed took 19 s on the same machines, and there did no harm either.

## Replay, pieces, or the receiver's own cells first

Three designs were built far enough to run a cut end to end (a07397d, removed in 3eed37c; `TWINSURGE_TRIAL` chooses). In both new ones the receiver first says which identities it took in the cut, and the spans that meet those go as ever.

- **Replay** sends the log in order.
- **Pieces** merges each 10 s of a shard's log by cell, and ships a checkpoint piece for each range. The pieces still pass through the receiver's log and feed, which gives them their durability and their positions.
- **Own cells first** sends ahead the events of the cells that the receiver prices, a twentieth of a backlog.

    git checkout a07397d && make build
    TWINSURGE_TRIAL=pieces scripts/drain 3 4 120 /tmp/run --scale 0.3 --fill 1m --duration 240s --seed 2

That is a cut of two minutes, 72 million events, with six nodes on four cores of a machine that ran nothing else. One run each, and every recount was right.

| | replay | pieces | own cells first |
|---|--:|--:|--:|
| Until prices have the events of the cut | 87 s | 83 s | **5 s** |
| Until they have every event, and nothing is partial | 87 s | 83 s | 103 s |
| Bytes on the link, for each event of the cut | 10.5 | **4.5** | 10.7 |
| Ack p99 in the worst 10 s, and in the median | **210, 80 ms** | 5,734, 96 ms | 1,805, 81 ms |
| Single read p99, likewise | **90, 17 ms** | 3,021, 53 ms | 2,778, 23 ms |
| CPU-seconds in the 100 s after the heal | 293 | 291 | 316 |

**Replay stays.** Pieces saved half of the bytes, and no time: counting is only about a quarter of the CPU in a drain, and the sender now pays to pack. They also arrive in steps that a serving range can't divide.
The trial packed afresh from the log, because a checkpoint's pieces mix the shards and can't say which identities they hold. Reusing those would save the packing, and was not built.
Own cells first gets the cut's events into the prices at once, but only the cut's: what the twin takes during the drain still waits its turn, up to a minute here. Sending that ahead too needs a second watermark for each cell,
and the gain is a twentieth of a cell's events. Neither trial survives an override, and the second no change of leader.

The stalls of both came in the first 20 s, and may be the trials' crudeness more than the designs'. The times and the CPU are not.

**So ten minutes can't be drained in one on 12 cores.** That would take 20 million events a second from the 4 cores or so that the full load leaves, or 0.2 µs each for the log and both copies, which is less than the counting alone. In the drain of
[the full-size run](runs/catch-up.md#a-ten-minute-cut-at-the-full-load) the profile is that of live traffic: counting 28%, checkpoints 21% (a third of it prices), requests 11%, the logs 13%, the feed 5%. Nothing in it is peculiar to a backlog but 4% for combining old sheets.
What would shorten a drain is cheaper events, or more cores.

## Catching up starved the senders

A region that had restarted at the full load took a seventh of its senders' events for 45 s, with two thirds of its cores idle, and 29 million were shed. Reading the code gave two causes, one after the other.

- **A replay passed for an overload.** Lag counted once it was under 10 s, so intake and the merge stopped for the last 10 s of every node's replay. Now a range counts only once it serves.
- **The senders then passed for a flood**, as all of them had a queue. A flood was cut to a quarter of its rate, again and again, while a short backlog from the twin was waiting, and the stopped merge had just made one.
  The backlog didn't take the room, since its floor follows the log's own rate. Now the twin gets only what is beyond the intake's average of the last minutes.

Each has a test, but neither has been run again on separate machines. On one, with `bench --scale 0.3 --fill 6m --scenario kill-region --fault-for 10s`, the senders sharing the nodes' cores, and one run each:

| | served after | acks over 1 s for | worst ack p99 | shed |
|---|--:|--:|--:|--:|
| Before, on 6 cores | 35 s | 35 s | 10.9 s | 49,650 |
| After | 17 s | 13 s | 5.1 s | 0 |
| After, on 10 | 8 s | 5 s | 1.4 s | 0 |

The machine was crowded, and in the second run's worst 10 s the senders' own timers were 3.5 s late. [Much of that was the client's doing](beside-live-traffic.md).

## A backlog that doesn't fit

If one region's disks are smaller, the other can take more in a cut than they hold. The merge then stops, and nothing can be trimmed: our own entries of the cut are needed until the whole backlog
has been compared with them, and all that is merged lies behind them in the log. Trimming them anyway would leave only digests to compare, and the regions could then disagree about a reused identity.
Copying them forward needs a new kind of entry for a rare case. So it waits, and status says what to do (`TestABacklogThatDoesNotFitSaysSoAndWaitsForRoom`).
