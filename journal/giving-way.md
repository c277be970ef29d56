# Moving beneath live traffic

Of what follows, only the way in which a load gives way is still so. [The fixed paces are gone](moves.md).

## The problem

`concert` must keep the steady gate for other cells on a tenth of the cores. With all eight nodes on 3 cores, single reads had a p99 of 43 ms against 20, and acks of up to 190 against 100.
We logged every slow request, and laid that over a profile in quarters of a second. Each slow stretch had the cores full of one of four things, none of which anybody was waiting for.

| the work | what holds it back now |
|---|---|
| Loading a checkpoint, on a core for each node that takes ranges in | It gives way every 200 µs (`cores.Courtesy`) |
| A log's new replica, sent 16 MB at a time on the link and the disk that carry live entries | 10 MB/s, and twice the log's own rate (`quorum/trickle.go`) |
| Fetching, hashing and writing checkpoints at 64 MB/s | A third of that, giving way between pieces |
| Unpacking the log's tail for ranges that have just loaded | Ten times the speed of the log, or three in [a busy region](fan-out.md#a-busy-region) |

The first three go at full speed once they are needed: when no other node serves the range, the log is short of three level voters, or a holder of the range is down.
A restarted node's loads give way too, from its first fresh plan. That ends a minute after its start, since its ranges have one replica meanwhile.
A region that lost power has nobody else serving, so there they don't give way, nor in one that is [being rebuilt](recovery.md#a-rebuild-under-load).

## How a load gives way

**A thread of low priority was not built.** In Go it can be set aside while it holds the allocator's lock or the collector waits for it, and an unprivileged process can't raise it again.
On a saturated machine that would stall the node that it was meant to spare.

The machine's other tenants changed its speed by half from one minute to the next, so we compared the options in one run, a second each in turn, while nodes were added and removed. Scale 0.12, 3 cores, 12 to 14 seconds each.

| every 200 µs | cores of loading | reads a second that took over 18 ms |
|---|--:|--:|
| Yield, to Go and to the kernel (05dd527) | 1.05 | 32.8 |
| Yield, and sleep half of the time | 0.65 | 12.2 |
| **Yield, and sleep 3 ms if that or the turn came late** | **0.45** | **5.2** |
| Both | 0.38 | 1.4 |
| Sleep two thirds of the time, and 8 ms if late | 0.19 | 1.8 |
| No loading | 0 | 1.0 |

The fixed sleep also halves the speed on a machine with cores to spare, so we took the third, with 4 ms. It gives away at most seven times what it has used, so that an overload can't starve it.

**The wrong guess** was that yielding is enough. It was, on a quiet host: reads took 12 ms. On a busy one they took 29. A thread that yields never leaves a core idle, and we infer that the kernel then wakes live threads behind each other.

## Result

    taskset -c 0-5 scripts/on-cores 3 /tmp/run --scale 0.1 --scenario concert

Full windows, on a shared machine. The cores that the nodes used in the ten calm seconds show how slow its other tenants made it. These are all the runs on 3 cores with all four changes, and one from before, run between the first two.
Times are in ms, misses are bold, and every run had `wrong` = 0 ([reports](runs/results/one-machine/concert-3-cores.json)).

| commit | cores when calm | read p99 | 300-cell p99 | ack p99 | fresh p99 | longest pause | the add, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| 83d1207 | 1.05 | **42.5** | **139** | **883** | **1331** | **1146** | 15 |
| a8faf65 | 1.29 | 19.8 | 42 | 75 | 294 | 306 | 41 |
| a8faf65 | 0.99 | 12.8 | 24 | 65 | 283 | 213 | 40 |
| a8faf65 | 1.05 | 12.6 | 24 | 61 | 278 | 301 | 35 |
| 75d4752 | 1.12 | **22.7** | 48 | 82 | 318 | 234 | 63 |
| 75d4752 | 0.79 | 13.2 | 17 | 61 | 267 | 211 | 30 |
| 75d4752 | 0.80 | 8.7 | 12 | 58 | 259 | 214 | 21 |

The old run's acks, freshness and pause include a stall of the shared disk; before it they were 106, 350 and 304. Five of the six new runs held the whole gate, and **one missed single reads**, with 22.7.
Without the fourth change (bc6bfcd), reads took 28.7 on a busy host and 8.5 on a quiet one, and 16.3 on 2 cores. With it, on 2 cores of a busier host, they took 21.7.

Three more runs, at 35573ca, all held the whole gate, with single reads at 19.9, 18.9 and 15.2 and pauses of at most 229. So did three at 51e2a40, with 16.9, 12.6 and 15.3, though acks took up to 98.

**The price is time.** An add takes two to four times as long on busy cores. At scale 1 on 4-core machines it took 175 s, and on one that lost much time to its host it had served 19 of 64 ranges after 170 s:
time that the host takes looks like demand. An eighth of one core is all that a move is sure of, and a node that is half idle can be down to that, as a rebuild showed.
We took that to be why an add at scale 1 took over 250 s, and a removal 218. [It was only part of it](#a-load-that-outlasts-the-log).

Seven minutes of `chaos` at 75d4752 (seed 3107387722), with 6 adds and 6 removals among kills, freezes and flipped bits, had no violation, and a longest pause of 386 ms while rescaling.

A region's restart did not slow. At scale 0.1 on 3 cores under load, every range was served 10.3 and 11.6 s after the start, and 13.3 and 11.4 s with courtesy taken out. Scale 1 was not timed again.

## A load that outlasts the log

In a longer concert at the full load, the removal stood at its last two ranges for five minutes, until the run ended. One was the concert's, with a checkpoint of 290 MB. Status always showed it as loading, but from a checkpoint that was never more than a minute old.

The logs were kept for ranges that were reading them, and for 20 s behind the checkpoints, which is about 38 s in all. **Nothing kept them for a range that was still loading.** A load that gave way for longer than that was stranded as soon as it ended,
fetched the next checkpoint, and began again. The same held for a batch of small ranges, as they wait for each other, and for a slow node's standbys after a restart. It ended only when a quiet moment let one load through.

| | why not, or why |
|---|---|
| Keep more log | It costs every disk all the time, and only moves the edge. |
| Stop giving way after a stranding | A large range on a slow machine may outlast the log at full speed too. |
| **Report a range's position from when its load is queued** | The leader already keeps the log for a reader that lags, for up to five minutes. |

The last was built (b62ff96), and a move's load gives way for two minutes at most from when it is queued, so that a whole batch stays within those five.
In the next concert the removal ended after 161 s. The add still had not ended after 220, so giving way is slow in itself too.
No test had caught this, as every load in them is quick, and nothing was logged. We had seen the slow moves for a long time, and had an explanation that fitted.

## Left

- For its first second a restarted node has only its old plan, and loads and replays its logs at full speed. Reads in those five seconds had a p99 of 68 ms, and in the next fifteen, 12.
- A quarter of a load is growing the tables of actors. A checkpoint that said how many there are would save that.

## The reads that seemed to wait 3 s

An outside check reported that a cell's reads waited 2.96 s while a node was removed. Its record shows a request to the removed node, a second after that had exited, which was refused at once. The recorder doesn't retry,
and next asked for that cell 2.86 s later; the answer took 101 ms. In the whole removal no cell read took over 349 ms, and no multiplier over 451. The record of the other such run, with 2.3 s, was not kept.
With probes that do retry, over three adds and three removals on one machine, the longest wait was 48 ms for a cell and 450 for a multiplier, while the old measure gave 2.7 s again.
