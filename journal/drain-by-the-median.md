# A drain goes by the median node while the twin is current

## The problem

A region that was down for 12 s stayed partial for a minute or more ([STATE-47](bugs/STATE-47-a-busy-region-catches-up-slowly.md)).
On separate machines it gained 0.26 s a second while its median machine was 66% busy. That is the drain's floor, 0.3 times the live rate.
The [pace](drain-speed.md) went by the busiest node's share of its cores, steal included, so one node at 90% held every log at the floor.
The more machines a region has, the likelier it is to have such a node.

## The options

| option | result |
|---|---|
| The busiest node, as before | See the runs below |
| The median node and the broad lag, in every drain | An earlier trial at 9e3ba8e0, at twice this load: 42 and 40 s became 23 and 19. Not taken: after a cut, the twin can't answer for a slow node's ranges. The trial also dropped the brake for ranges that wait for checkpoints |
| The median node if the log was down | Not built. Only the first leader after the restart sees the gap in the log, so a later leader would need the fact stored |
| **The median node while the twin is current, and always the worst lag** | Chosen |

The twin is current if its windows are within `timing.Backlog` of this log. The receipts already say so, so no state or message is new.
That holds 6 to 8 s after a restart. It also holds after a one-way cut, and in the slower region once the other has finished its drain.
Those cases are why the worst lag still slows the drain, so that a slow node's ranges keep up. Letting them fall behind would not
make the region whole sooner, since it is whole only when its slowest range is. The cost is that the busiest node may now be filled, which slows its reads.

## The runs

Two regions of six nodes, at 100,000 events a second over 30,000 cells, on tmpfs with an 80 ms link. Five eastern nodes shared one core, and the sixth shared
another with a busy loop. The west and the benchmark shared a third, at times with tests at the lowest priority. The east was killed after 15 s, and started 12 s later.
Both builds had `leastDrain` set to zero, since at so small a load that floor hides the pace. The builds ran in turn, on a machine with other work.

| seconds from the start until whole | the east | the west |
|---|--:|--:|
| By the busiest node | 43, 39 | 7, 6 |
| By the median node | **16, 15** | 6, 6 |

That is two runs each, and all four recounts were right.

In simulated time, with one full node of three and room for 4 times real time on the others, a drain ran at 1.31 times real time before the change.
`TestOneFullNodeDoesNotHoldBackARegionWhoseTwinIsCurrent` requires 3.5.

## What else bounds a drain

- **The first 6 to 8 s.** Neither region gains until the logs have leaders and the twin has taken the restarted log. The rate then grows from its floor, at most e-fold in 2 s.
- **A full node that feeds others.** A reader reports the larger of its own share and its server's. In a small region, a full replica can therefore set the median. This is from the code, and was not measured.
- **A node that is really out of CPU.** The full node here still got about half a core, far more than its ranges need. One whose ranges lag slows the whole drain, as it did before.
- **A region that is busy throughout.** The change does nothing for it, so STATE-47 stays open.

## Next steps

1. Measure with full windows, where loading checkpoints competes with the drain, and on separate machines. Neither was tried. Measure the full node's read latency too.
2. Report a reader's share apart from its server's.
3. Start the rate from the room that the region reports, instead of from the floor.
4. Once window reads go to the twin while a region is behind, go by the broad lag too, and let a saturated region send its clients to the twin.
