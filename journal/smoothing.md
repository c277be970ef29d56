# Smoothing, and a publication's inputs

## The problem

Cells hash to ranges, so a cell's six neighbours lie in six other ranges, on any nodes, and at a zone's edge the twin prices some. A cell must learn their own targets, also if it has no event and so no place in memory.
That may cost nothing where unused, and no more messages in a large region. A new holder must have the same picture as the last, or a move would change prices.

## The options

| | why not |
|---|---|
| Count each event in the seven cells around it | Seven times the windows, and the mean of targets is not the target of sums |
| Ranges by geography, with a halo | A concert would land on one node, and the hash is stored |
| Holders tell each other | Messages between all pairs of nodes, and a second way to hand state over |
| Every node reads all steps | Each node's work would grow with the whole cluster's |
| **Notices in the steps, which the feed hands to the neighbours' ranges** | Chosen. Every range already pulls every shard, exactly once and in order, and checkpoints what it has read |

Within that:

| question | chosen | the other way |
|---|---|---|
| Who announces a cell | Each region, for every cell, from its own windows. Nothing is shipped | Its owner alone. That halves the evaluations. But a cut would freeze the far side of an edge for as long as it lasted, and a takeover would need claims for notices too |
| Who makes six of one | The feed. The log has 11 bytes for a change | The holder: 77 bytes |
| Finding neighbours | By H3's digits, 49 ns for all six; by the library only across base cells and in pentagons | Always the library, through cgo, once for the ring and six times more for the sides |
| What a range keeps | For each of its cells, the seven targets: one look-up | The neighbours' under their own names: six |
| After an override has lost notices | Targets are repeated every 64 s, and lapse [once three such have left them out](#when-a-target-lapses) | Restating them with each new term, which every range would have to hear of, even with nothing to say |
| Caps | Act on the result only | On own targets too: a cap of 2.0 would then pull a surge among quiet cells down to 1.5 |
| A silent cell | Is priced from a list, without a slot in the windows | A slot each: 250 bytes, for six times as many cells as surge |

The watermark still speaks only for the cell's own events. To cover the neighbours, every range would need a heartbeat from every other.

**Inputs** ride with the quote as a receipt of about ten bytes, holding only what the rule read. They are kept outside the quote's own struct, and in the board as one block of bytes,
so that a default quote is no larger and the collector has nothing new to walk.

## What the checks found

- 200 simulated storms had two failures, both with the fault that makes many clocks jump, which the test had meant to leave out. A range's present then differs from the reader's. With it left out, 600 passed.
- **Turning smoothing on made a surge dip**, since the first step took neighbours that had yet to be announced as 1.0. The outside check found it; `chaos` had been written to excuse it, and no longer does.
  It took [three tries](#turning-it-on) to mend.
- **`chaos` missed two planted bugs**, as its policies came and went too fast. With one zone smoothed throughout it catches a cell that its neighbours don't wake. It still misses rings left out of a checkpoint, which a script in the simulator catches.
- The first profile had CEL at 18% of all CPU, and sorting a map of rings for each checkpoint at 12%. A formula now remembers its results by their inputs, which are small numbers that come again and again (2.5%),
  and rings lie in the board's kind of table, which is copied and prefetched.

## Turning it on

Targets are announced only where a policy smooths, so a newly smoothed cell's ring starts empty, and an empty ring reads as six neighbours at 1.0. Announcing always would need no wait, but would tax the default.

| try | what went wrong |
|---|---|
| Hold the price still for two rounds of the feed and half a second, and call it right up to the change of policy | A price that was stopped in mid-climb was not right up to then (`price_stale`) |
| The same, right only as far as its range was last checked (67ab692) | A new holder knows only its range's last step, which in a quiet range is long ago: watermarks of 12.9 s in `chaos` and 18.7 s in a script. Policy after policy also kept the watermark where the first had found it. And it was still a timer: on a starved machine it ran out first, and prices dipped, with `neighbours_target` 1.0 |
| **Keep the old rule until every range has said that it has announced** | Chosen |

Two things changed. The cell no longer stands still: it is priced as on a node that has yet to hear of the policy, which every check and every reader already allows for. So the special cases in steps, reads and receipts went, and so did an excuse in each checker.
And the wait ends on evidence. A step ends with a notice for all ranges, "complete under policy V", and a range's rings keep the highest from each. That is ranges² notices for a change of policy, and again every 64 s in case an override lost one: 180 KB at 128 ranges, and none without smoothing.
A node that has just started has no old rule. If its rings are not complete, it prices no smoothed cell until they are.
A second reading found that the first version announced a waiting cell's target by its old rule, which its neighbours then mixed into prices under the new one.
We also tried to hold back only the steps of ranges that had a waiting cell (b0e8ab3). But a silent cell has no ring until it hears, so its range vouched for it too early, which `chaos` caught (`price_stale`, seed 43274). All are held again.

Turning it off had the same race the other way: a neighbour that heard first withdrew its target from under a cell that was still smoothed. A target that no longer concerns anybody is now withdrawn only after 64 s.

The price was that while any range had no holder, a new smoothing policy waited for it, and every moving price said so by its watermark. [PRICE-7](bugs/PRICE-7-smoothing-makes-prices-partial.md) has how that was ended.

## When a target lapses

A neighbour's target first lapsed after three periods of the hearer's own ticks. `chaos` found that wrong twice in 20 minutes (seed 907071466, at 5648ecc): a surging neighbour was taken as 1.0, for some seconds in calm.
Once a log had been without a majority for two minutes, and once a region had restarted twice in a minute. Each replica counted from its own start, so a hearer could age three times while the announcer had no occasion, or no way, to repeat itself.

| option | |
|---|---|
| Age by the log's time | All replicas would agree. But a log runs on while it lets in no steps, as in a region that restarts in a cut. Not built. |
| Never lapse, and have a range withdraw everything after an override | Every range would search all its rings, once for each other range. Not built. |
| **Age only once every range has said "complete" again, and repeat all targets in any step that says so** | Chosen. A target that is still true is then never more than one period old, however late or often anyone ages. It costs a new holder one repetition. |

It was the same mistake as the timer above: silence was taken for an answer. `TestANeighboursTargetOutlastsItsSilence` has the script.

A further reading found one more. "Complete" was never taken back. A node that slept from one smoothing policy to the next, through a time with none, took its emptied rings for whole, and a surge dipped.
A range now takes it back as soon as smoothing is off, so such a node waits as one that has just started does.

| option | |
|---|---|
| Have ranges say "complete" under policies that don't smooth, too | A node that is late to hear of one would take that for its own. Not built. |
| Look in the register for a policy that the node missed | After a cut, a whole region may have missed one that never acted there, and would stop pricing for a moment. Not built. |
| **"Complete under policy zero"** | Chosen. It lies in the log before the withdrawals that it warns of. |

`TestASteadySurgeIsSmoothedRightlyThroughALongStorm` keeps every own target constant, so that any other mean is wrong. It caught the lapse by the clock in 6 seeds of 12, and found no wrong mean in 24 with both fixes. It did not find the sleeper, which has a script.
Its seed 10 fails with `price reset`, before that fix and after. Both regions there take over by mistake in a cut, and the west lacks a publication that never crossed the link, which the promises allow. The checker's excuse ends 4 s after the order, while the living east goes on answering. The checker has not been changed.

Lapsing alone left a target whose withdrawal an override had lost standing for three rounds. [Row 12](bugs/ROW-12-override-loses-a-withdrawal.md) has how that was ended, by having each range retract everything after an override, with one search for many ranges.

## What it costs

**The aim of 1.5 times the default is met for memory, and missed for CPU. The steady gate held in one run of three.** All on is `city.json`, `--products pool,xl` and `--ping-life 30s`.
These runs were made in turn at 7e10ab8, with the nodes on four cores of their own and their data in memory:

    scripts/on-cores 4 DIR --scale 0.3 --fill 1m --duration 50s [--policy deploy/policies/city.json --products pool,xl --ping-life 30s]

| | server cores | senders' cores | memory, GiB | the steady gate |
|---|---|---|---|---|
| The default | 1.69, 2.00, 1.76 | 0.82, 0.91, 0.83 | 4.4, 4.3, 4.2 | Held three times |
| **All on** | 3.22, 2.86, 3.53 | 1.03, 0.93, 1.10 | 6.0, 5.8, 6.1 | A read p99 of 20.6 ms; held; reads of 25 ms, and of 103 ms for 300 cells |
| All on, with [the policy as it first was](city-policy.md#one-rider-is-no-surge) | 3.70, 3.05, 2.92 | 1.65, 0.87, 0.86 | 7.9, 8.0, 7.8 | Overloaded throughout; held; held |

By the medians that is **1.8 times the CPU and 1.4 times the memory**. At c36c8cf, on five shared cores, it was 1.9 and 2.0, and the gate never held. No count was wrong.

- The other cores were busy, and the machine's speed varied: the senders' CPU for the same work differs by a quarter. The pairs give 1.9, 1.4 and 2.0, and the profiled pair below 1.3. So the change of policy is shown to save memory, but not CPU.
- All on leaves four cores too little slack.
- The windows held about two minutes. Full ones did not fit in the memory that these runs had, so that ratio is not known. At scale 0.1, [pings](free-drivers.md) and [products](products.md) alone took 1.25 times both.

**Where it goes**, in CPU-seconds of all six nodes over 42 s. Each column is one run, and the first had a minute more in its windows.

| | all on, at first | all on, now | the default |
|---|--:|--:|--:|
| Counting events | 26.4 | 26.8 | 17.9 |
| of which the table of free drivers | 11.7 | 10.8 | |
| Checkpoints | 28.2 | 16.3 | 8.3 |
| of which encoding windows and pings | 10.5 | 11.4 | 5.5 |
| of which copying and encoding rings | 8.5 | 0.7 | |
| The publisher's tick | 18.1 | 8.3 | 3.0 |
| of which CEL | 4.6 | 4.0 | |
| Addressing and hearing notices | 8.9 | 5.4 | 0.3 |
| Everything | 136.9 | 106.3 | 80.0 |

This load is hard on smoothing: its cells are scattered, so each one above 1.0 makes six more rings. At first those were over half of the live heap, 1.1 GB of 2.0, and now they are 0.2 of 1.0. What changed:

- Under the city policy one or two riders are no surge, so they are announced to nobody. A policy of your own that puts many lone cells above 1.0 costs what the third row does.
- Rings are encoded under the range's lock, at 12 ns each. Copying them first took 6 ns, and kept a second copy of them all through each checkpoint.
- A notice stirs a cell only in the region that prices it, and silent cells are looked at in batches.

More than half of what remains is pings: a cache miss for each in every copy, and four times the bytes in checkpoints. Prefetching four lines of their table in place of two gained nothing.
Not tried: a standby that builds that table only when it is read, a ping's time in its event's own entry of the unsaved log, and saving only the rings that changed.

**With none of it on**, in turn and the same way: 1.86, 1.89 and 1.88 cores at 98b3198, before any of this, and 1.78, 1.96 and 1.95 at d705b63, when the last of the features was in. Memory was 4.3 to 4.4 GiB, and 4.5 to 4.6.
The means are 1% and 4% apart, and one run of each missed the limit on reads by about 1 ms. An earlier three pairs, on shared cores, were 5% apart in CPU and level in memory. Other changes lie between the two commits.
So the cost has not moved by more than about 5%, and less than that can't be told here. With every later fix, the default's 1.69 to 2.00 cores and 4.2 to 4.4 GiB above are no higher.
