# A signal is one more key

The aim was that signals cost nothing where none is declared, and that a signal's event costs at most 1.5 times an ordinary one. The first holds. **The second is missed**, at 1.2 to 1.8.

## The design

[The plan](formats-for-signals-and-parents.md) gave signals pieces of their own. But a count, a sum and distinct actors are what a cell already has: trips, fares and drivers.
So a range counts a signal in a cell under one more key, with the signal's number in the cell's constant top byte. The plan had ruled out the cell's spare digits because those choose the range; this key exists only inside one.
Layers, intervals, pieces, bases, eviction, past windows, standbys and budgets then need a line each, or none. The block and the feed's record are as planned, but the digest takes a value with its sign, since a sum of zigzag forms can't be had from the totals.

Only `last` is new: a cache line for each key with the last sample of its five latest seconds, and a ping in the piece for each sample that overruled its second's.

A range may get a signal's events from one log before log 0 has told its node of the declaration. It then keeps everything for that number, and reads leave out what isn't kept. So no order between logs matters.

A receipt names its variables in full, at about 13 bytes each. With numbers, every stream and forwarded read would have needed a way to wait for the catalog.

## The cost

`twinsurge bench --duration 15s`, against the same with `--signals 1`, in turn, on a machine that others kept busy. Every event then has a signal, of four, so there are four times the keys, three events in four have a value, and every read has four signals.
The windows were far from full, so keys were still being admitted. Every recount was right.

| thousands of events per CPU-second | before signals | none declared | all are signals' | ratio |
|---|--:|--:|--:|--:|
| Scale 0.25, six CPUs, before passive standbys, actors as riders | 231, 215 | 271, 219 | 160, 164 | 1.70, 1.34 |
| Scale 0.1, two CPUs | | 180, 193 | 154, 154, 146 | 1.17, 1.25 |
| Scale 0.3, six CPUs | | 347, 425, 350 | 214, 231, 273 | 1.62, 1.84, 1.28 |

The fill ran at half the rate or less. On two CPUs the runs with signals had too little CPU, and their longest pauses were 0.9 to 5.2 s. Two of the three at scale 0.3 paused for 2.0 and 4.1 s, against 0.2 s without signals;
the machine's load was over 100 then, but the cause was not traced. Two products were added during the last run without signals, whose longest pause was 0.22 s, as in the others.
Two clusters side by side, to share the noise, starved each other; the one such pair that finished, over gRPC at scale 0.1, gave 1.6.

The windows alone, by `BenchmarkCopy/standard -scale 0.03125 -ranges 4 -fill 320 -keep K`, with one signal. Each figure's runs went side by side at idle priority:

| keep | ns an event | against no signal | bytes on disk |
|---|--:|--:|--:|
| No signal, before and after | 130, 134, 142, 169 and 117, 139, 153, 167 | | 1.2 |
| `count,sum` | 173, 202 | 1.5 | 3.3 |
| `last` | 194, 264 | 1.7, 1.9 | 6.5 |
| `count,distinct`, with actors as riders | 305, 338 | 2.6, 2.4 | 4.1 |
| The same as drivers, who can be regulars | 261, 261 | 1.7, 1.6 | 4.2 |
| All four, as riders | 331, 370 | 2.8, 2.7 | 7.5 |
| All four, as drivers | 321, 325 | 2.1, 1.9 | 7.4 |

## Not tried

- A value takes the fares' way, which was built for few events: two more cache lines, and a log entry of its own. A list of values beside each second's list of events would be the next step.
- A sample could be saved once for its second, and not each time that it is overruled.
- Values of both signs make their column of a piece 64 bits wide.
- A client's charge for checkpoints lapses by the founding `--history`, since every replica of every log must work it out alike.
