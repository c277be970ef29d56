# Looking up each event's cell at the log's leader

**What this entry calls kept is not in the product.** It is [a patch](patches/prefetch-and-fixed-headers.patch), since version 5 takes fixes only.

**The problem.** At the full load with full windows, on 2 × 6 machines of two cores, `knownCells.sift` was the largest function of ours: 5.3% of 6.7 cores, or 177 ns an event.
It is always on with 4 to 8 GiB a node, since two seconds of events through eight leaders could fill half of the room for cells. One load took 125 of those ns.

**A wrong guess.** The loop had no branch on what it loaded, so its cache misses were meant to overlap. The profile shows about a whole miss for each event. Why they don't overlap was not traced.

**The roofline** is decoding and two hashes, about 20 ns, and a miss that overlaps with ten others, about 12.

| option | ns an event, three runs in turn |
|---|--:|
| Load each slot in a loop of its own | 110, 112, 119 |
| **Collect the addresses, and prefetch ahead as the windows do** | 51, 55, 45 |
| Look up less often | Not tried: the bound is what keeps a flood of new cells out of memory |
| Put the sets on huge pages | Not tried: they arrive in messages, and would need a copy and an owner |

These are of `BenchmarkSiftKnownCells`, on a busy machine, where every look-up misses. That suggests 0.12 of a core at the full load, or 3%; it was not timed alone there.

## Also tried: profile-guided optimisation

The same profile was given to `go build -pgo`. Both builds ran `bench --scale 0.25 --fill 5s --settle 8s --duration 20s` in turn, on four CPUs of a busy machine, with their files in memory.
The plain one did 393, 451 and 438 thousand events per CPU-second, and the other 412, 431 and 380. **No gain showed** through that noise, and the binary's build would compile every package a second time, for 275 CPU-seconds. It was not kept.
