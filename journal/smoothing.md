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
| After an override has lost notices | Targets are repeated every 64 s, and lapse after three such | Restating them with each new term, which every range would have to hear of, even with nothing to say |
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
Review found that the first version announced a waiting cell's target by its old rule, which its neighbours then mixed into prices under the new one.
We also tried to hold back only the steps of ranges that had a waiting cell (b0e8ab3). But a silent cell has no ring until it hears, so its range vouched for it too early, which `chaos` caught (`price_stale`, seed 43274). All are held again.

Turning it off had the same race the other way: a neighbour that heard first withdrew its target from under a cell that was still smoothed. A target that no longer concerns anybody is now withdrawn only after 64 s.

The price: while any range has no holder, a new smoothing policy waits for it, and moving prices say so by their watermarks.

## What it costs

**The aim of 1.5 times the default was missed.** At scale 0.3, in turn, with nodes and senders sharing five cores of a busy machine, data in memory, and only a minute or two in the windows.
All on is `city.json`, `--products pool,xl` and `--ping-life 30s`.

| at c36c8cf | server cores | memory, GiB | the steady gate |
|---|---|---|---|
| The default | 1.72, 1.62, 1.83 | 4.1, 4.0, 4.1 | Held twice; once a read p99 of 41 ms |
| All on | 3.31, 3.63, 3.06 | 8.1, 7.6, 8.5 | Never. A read p99 of 47 ms; overloaded; a fresh p99 of 621 ms |

That is 1.9 times the CPU and twice the memory. No count was wrong. An earlier run with all on never caught up after its fill on those five cores, and another was stopped for a profile.
Three runs with full windows, on three cores of a quiet machine, were cut off after 330 s with no report; the default took about 260 s there, and was itself overloaded once. So the ratio with full windows is not known.

In the profile, the publisher's tick took 13% of the CPU, hearing notices 5%, checkpointing prices and rings 6%, and the feed's addressing 2%. The default's own pricing is within those.
Most of the rest of the difference seems to be [pings](free-drivers.md) and [products](products.md); they were not timed apart at this scale.

This load is hard on smoothing: its cells are scattered, so each one above 1.0 makes six more rings, and one rider is enough to put a cell there. Not tried: a target under which a lone rider is no surge,
and saving only the rings that changed.

**With none of it on**, the same way: 1.84, 1.78 and 1.90 cores at 98b3198, before any of this, and 1.83, 1.94 and 2.02 at d705b63, with the same memory. The median is 5% higher, the ranges overlap,
and other changes lie between the two. So a cost of that size is neither shown nor ruled out.
