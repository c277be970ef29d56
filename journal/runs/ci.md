# CI in lanes

**The problem.** `.ci/run` took 42 to 53 minutes on 32 cores, mostly idle. The target is 20, with no check dropped and no limit loosened. **It is missed.**

**The design.** What goes by simulated time shares all cores first. Then five lanes run side by side, on cores of their own.

| step, in s | first run | second | CPU-s, second |
|---|--:|--:|--:|
| Builds, lint, Spin, 1,000 seeds, the log under the race detector | 321 | 279 | 3,900 |
| Fuzzing | 309 | 181 | 3,000 |
| Clusters under the race detector, 16 cores | 973 | 1,135 | 11,300 |
| `make test`, 5 cores | 759 | 810 | 2,300 |
| Two chaos runs, the outside check and the slow tests, 3 cores | 716 | 761 | 970 |
| Planted bugs in chaos, 4 cores | 756 | 873 | 2,900 |
| Planted bugs in the simulator, and packages under the race detector, 4 cores | 591 + 319 | 600 + 502 | 2,600 |
| All | 1,709 | 1,595 | 27,000 |

Both ran beside other builds and tests at a lower priority, and both failed somewhere.

**What was learnt**

- **The work is bound by CPU.** A seed takes 1 s on a quiet machine and 2 s on a full one, so 32 virtual cores are about 16 real ones. The next gain must come from less work: an idle cluster under the race detector takes about two cores.
- **Lanes share the disk.** In the second run, 7 GB of dirty build output took every ack from 7 ms to 250 to 400 ms, and chaos failed on `stale`. Builds and most clusters now go to memory, and chaos and the outside check have the disk.
- **Lanes share ports.** One process took the ports of another's cluster while that was down. A block is now reserved until its cluster's data is deleted.
- **Fuzzing.** One worker for 160 s made 1.2 to 4.4 times the executions of 32 workers for 5 s, in five targets, so it now has 96 s. Thirty-six builds each instrumented the same packages, which was about 3,000 CPU-s; one build now goes first.
- **Not tried:** starting the race lane at once. The other work would then have 7 cores for 11,000 CPU-s.

## With idle logs and the new features

At f49f5e12, beside other work, the whole took 1,489 s. Clusters under the race detector fell to 6,800 CPU-s, but still took 913 s on 15 cores, so that lane is now bound by how many tests run at once.
Four steps failed, for two causes. Fuzzing found that a generated decoder let a step through whose node's name is not UTF-8, and the saved input then failed two later steps. And a planted bug no longer compiled.
`make test` then took 558 s on 5 cores, beside the rest of that run.

## Filling idle cores

8a88929d took 1,244 s. Fuzzing now begins while the log's race tests end, and the race lane runs seven clusters in place of six, which took it from 847 s to 792 with more tests.

**Tried, and not kept:** the simulator's planted bugs on all cores, before the lanes. They took 3,255 CPU-s in place of 1,390, probably because builds that start together each compile the same packages. That run, of 0cdfc176, took 1,257 s, and its first three minutes were beside other tests.

Two of its steps failed. Checking a block [allocated too much under the race detector](../drain-speed.md). And a product that was refused in a cut was added after the heal: an order's repeat can cross the refusal, and it then began a new wait.
That cause was found by reading, and a unit test shows it. The leader now remembers such orders for 3 s.

## One build for each fuzzed package

263c8dce took 1,244 s, and its last lane ended 80 s after the rest. That lane's two steps now run together. Each fuzzed package is also built once, and not once for each of its targets.

In a fresh clone on 8 CPUs of a busy machine, just before 629f62c3, `make test` passed in 8 min 48 s. That one run **missed** the target of 8 minutes.

The lanes were later split into [a gate and a search](../gate-and-search.md).
