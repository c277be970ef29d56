# The backtest

**The problem.** `--replay --speed` squeezes events' times and not the windows, so a true test of a day took a day, and `bench city` seven minutes.

## What stands in for the cluster

| option | verdict |
|---|---|
| The simulator, with its logs and leases | Not built. It would run Raft and six replicas' worth of work for each event |
| **`window.Range`, `rule` and `Quote.Toward` under a loop of ticks** | Chosen. The loop repeats about ten lines of the publisher's `approach` |

Neighbours hear an own target a tick late, as they do live. So counting never waits for pricing.

| how cores share it | 18 million events on one core, and on two | a sparse day on one |
|---|---|---|
| Parts meet at every tick | 7.6 s, 7.0 s | 8.6 s |
| **Each part counts ahead into queues, and prices as far as all have counted** | 7.9 to 8.7 s, 5.9 s | 6.7 s |

A tick of 5,000 events a second is 200 µs of work, too little to wake a core for. Both designs gave the same changes and summaries under three policies. More than two cores were not measured.

Sorting is by tick only, since order within one makes no difference: a radix sort of 524,288 events at a time, kept as the log's own blocks. 146 million shuffled events took 9.2 bytes each on disk, 256 MiB of memory, and 34 s on two cores.

## Is it the same?

- Every publication and window equals a plain recount at every tick, in one, two and three parts.
- Against a live cluster, with smoothing, free drivers and a signal, the windows were equal. So were all the settled prices: in four runs, 334 to 344 of 392 had settled above 1.0.
- `bench city --seed 1013654972` now takes 3 s. Its gaps and numbers of changes lie within those of the three live nights in the guide. The deadband's reversals were 23% against 12 to 21%, and `city.json`'s concert 11.5 s against 6 to 11.

## Speed

The target of 3 million events a second for each core is missed: [performance](../docs/performance.md#backtests) has the runs. These are CPU nanoseconds an event, from single runs on one hyperthread of a busy machine.

| | |
|---|--:|
| First version | 720 |
| Parquet's pages read in place of its `Value`s (128 to 55), and a quadratic map for a point's cell (225 to 75) | 510 |
| Values by pointer, on a quieter core | 420 |

What is left is flat: Parquet 55, the mapping 130, the cell 75, sorting 45, the windows 95, and 35 for checkpoints, without which a range frees no event.
A mapping that works a column at a time might save 100, but would be a second copy of every rule about records. CSV takes 1,270.

Later the mapping filled each event in place. The hour took 6.2, 7.1 and 5.9 CPU-seconds, against 6.9, 7.9 and 5.7 in turn: about 6%, and within the noise. The rest of the figures' rise was there before that change, and was not traced.
Before it, the hour spent 27% in the mapping, 12% in Parquet, 10% in sorting and 32% in the windows. The sparse day spent 45% in the windows, much of it in advancing them each second.

Files from pyarrow in four sets of encodings, with `INT96`, decimals, UUIDs and nulls, gave the very rows that the same records gave as JSON. None of 150 damaged files crashed it.
