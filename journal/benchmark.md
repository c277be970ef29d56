# How the benchmark knows the right answer

**The problem.** A 30-minute run at scale 1 sends 5.4 billion events, its fill included, from up to 100 machines that
share no files. The hottest cell alone has millions of distinct riders in its window. The check has to be exact, and must
not cost the senders the cores that the load needs.

**Options.** Only the last was built; the first two were ruled out by arithmetic.

1. *Keep the checked cells' events as they are sent.* The four hottest cells take 13% of the load: over 200M events in one window.
2. *Keep sets of actors, and merge them.* As bitmaps over 40M riders that is 5 MB for each window of each hot cell, from every machine.
3. *Make every event a pure function of the seed, and make them all again afterwards.* The senders keep only the ticks that they shed.

The third costs, on one core of a shared AMD EPYC at scale 1 (`go test -bench` in `traffic` and `recount`), 76 ns to make an
event and 124 ns to make and recount it. The largest part of both is one cache miss, to draw the cell. In a 40 s run in four parts,
the records came to 82 KB for part 0, which holds the final answers, and 20 KB for each of the others.

Its weakness is that the sender and the recount share the generator. So a test holds the generator's output against the
specification (shares, moves a minute, the hottest cells' popularity), and another counts what a fake cluster really received.

Giving each pair of sources its own people lets distinct counts be added across pairs, so the recount's maps hold a hundredth
of a cell at a time. A pair has one source in each region, so the cluster must still take a union across regions.

**Wrong guesses.**

- That the fill could wait for each ack until it had met the clock. With acks slower than a tick it never does: on a busy machine a
  2-minute fill took 195 s. It now hands over to the open loop a second early.
- That the fill measures capacity, so that three times its rate is the overload. At scale 0.02 it ran at 2.5M events/s, and the
  "overloaded" cluster then took 4.7M to 5.4M. The overload is now eight times the fill, and a gate checks the ratio that came about.

**Other shapes**, at scale 0.1 with `--reads 0 --fill 1m --duration 15s`, one run each at commit 65cac52, on a machine shared at a load
average of 40 to 80. Differences of 10% are noise. All gave `wrong` = 0. At this scale most of the CPU is fixed cost, which hides what a shape adds.

| shape | events per CPU-second | bytes per event between regions |
|---|---|---|
| `standard` | 58k | 10.2 |
| `standard`, `--clients 100` | 55k | 10.2 |
| `city` | 60k | 10.2 |
| `flat` | 64k | 10.2 |
| `hot-spot` | 71k | 10.2 |
| `one-source` | 60k | 10.8 |
| `tiny-sources` | 56k | 14.2 |
| `late` | 60k | 11.5 |
| `sparse-ids` | 58k | 15.5 |
