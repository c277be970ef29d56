# The tail of single reads

The hedged reads described here [have since gone](one-way-in.md#which-tricks-still-show).

## The problem

At the full load on separate machines, single reads missed their 20 ms: by 2 ms when steady, by 5 in a concert, and by 29 for half a minute of a drain. Nothing said where the time went.

## How it was measured

These machines share their hosts, and their noise changes by the minute, so two runs can't be compared. Instead one throwaway build **changed its behaviour every 10 s**, by the time of day, in the client and the nodes alike.
It timed each stage of a read, and beside it each sender timed a bare UDP echo from its region's nodes. Eight 4-core nodes, scale 1, with 5 to 8 minutes in the windows. Every figure is a p99 of 10 s, in ms.

| stage, in a steady run | |
|---|---|
| From due until the sender begins | 1 to 2 |
| Waiting for other reads to share a call | up to 5 |
| The call | 6 to 13; the echo took 6 to 13 too |
| Of that, inside the node | 0.4 to 5.6 |

So the network's tail is the host taking a virtual core away, and ours is mostly the gathering. Two more things showed:

- **The tail comes from one machine at a time.** In one interval a client's calls to four nodes had 6, 16, 10 and 8. For 90 s the host took 28 to 55% of one node's time; its calls had 15 to 132, and the others' 5 to 10.
- **In a drain the tail is our own.** The two slower machines were 80% busy, and a small read spent up to 143 inside the node. Waits for a turn added up to ten times the waits for a range's lock:
  a read of 75 cells holds its turn through 75 locks, and small reads stood in line behind it.

## What was tried

**Gathering for less time.** Eight intervals each when steady; six or seven each in the drain of a 15-minute cut.

| reads gather for | steady: beyond the echo, mean | cores, all nodes | drain, east: median and worst interval |
|---|--:|--:|--:|
| 5 ms, as it was | 5.0 | 6.6 | 35, 109 |
| 2 ms | 2.4 | 6.8 | 29, 192 |
| 1 ms | 1.7 | 7.2 | 73, 300 |

More calls help a node with room and hurt one without, as each also costs the kernel a packet each way. So the gap is 2 ms, and grows to 8 while a node's answers pile up.

**Four changes together** (`client/hedge.go`, and `glances` in `internal/gateway/turn.go`):

1. That gap.
2. A read of the latest windows that has waited 8 ms asks the other replica too. It joins a call that was leaving anyway. An eighth of reads at most may, or an overload would feed itself.
3. Small reads have a line of their own.
4. A small read that a node can answer by itself skips the failover machinery, as a single one already did.

The drain of a 4.5-minute cut, in alternate intervals; the east had the slower machines:

| | single reads | 300 cells | the echo |
|---|---|---|---|
| east, before | 35, 35, 27, 24 | 70, 76, 53, 47 | 19, 14, 13, 14 |
| east, after | 25, 17, 20, 21 | 43, 33, 37, 42 | 16, 13, 15, 14 |
| west, before | 15, 13, 14, 16 | 38, 20, 26, 23 | 8, 7, 8, 10 |
| west, after | 22, 10, 27, 16 | 29, 15, 29, 34 | 13, 7, 13, 10 |

The west's two bad intervals had the sender itself starting reads 4 and 7 ms late. The four were not timed one by one. They cost 5% more CPU with reads (4.53 cores against 4.31, in the cut), and nothing without.

**The drain's speed** was meant to be 3.5 times real time and was 3.9, since an entry took whole entries of the twin until it had enough. Now the next makes up for an overshoot, and the speed is 3.3.
That is an eighth less counting at once, and ten minutes take about 270 s to drain instead of 208. The gate on reads is required, and a drain of one minute is only a goal.

## What didn't help

- **All calls leaving on one beat**, to share wake-ups: 4.68 cores against 4.53, and the same tails.
- **Pinning a sender to three cores**, so that fewer are woken: it started reads later, and the echo was the same.
- **A wrong guess**, written down earlier, was that asking the other replica can't help because half of all reads are multipliers. A p99 is a count of slow reads, and it halves that count.

## What was left

A multiplier has one publisher, so a machine that stalled still held up an eighth of a region's single reads. [A deputy](deputy.md) now answers those.

**Hedges ran out when they were most needed.** With one node of four at 30 to 38% stolen, the client was refused some 120 hedges in each 10 s: a stall of 0.3 s uses up the burst of 4,000 cells.
A hedge that wins has found a node with room, so only those in vain now count against the eighth (3c5ceec).

**Nothing helps when the sender's own machine stalls.** At 38 to 42% stolen it began reads 14 to 21 ms late, and their p99 was 43 to 52 ms, with or without a deputy.
The guess was that sixteen small senders would dilute that. They did, but cost more than they gave; one run of six or seven minutes each, with one or two noisy servers in both:

| senders | single reads: median and worst 10 s | acks: the same | server cores |
|---|--:|--:|--:|
| 2, the deputy on half of the time | 13.4, 41 | 48, 94 | 5.7 |
| 16 | 15.1, 25 | 76, 140 | 6.9 |

Light clients don't use [the half beat](wake-ups.md#the-half-beat), which is 25 ms of that, and share fewer calls.

**A log's leader doesn't step aside from a machine that stalls.** It could tell only poorly: where an echo took 27 to 35 ms, its own timers were late by 1 to 2 ms on average, against 0.5 elsewhere. Most of the delay was on the way in and out.
