# A gate and a search

**The problem.** `.ci/run` took 33 minutes, and refused two of four submissions. It drew fresh seeds for `chaos` and the outside check, and it fuzzed, so it blamed a change for older bugs. The target is 15 minutes on 32 virtual cores, which are about 16 real ones. [Earlier timings](runs/ci.md).

**The decision.** The gate has no fresh randomness and no retries. Its seeds for `chaos` and the outside check are 1, 2 and 3, written down before their first run. `scripts/search` has what left the gate: fuzzing, fresh seeds, live planted bugs, and the race detector on every end-to-end test and on the log's simulated tests.
The price is that a data race which only those tests reach is found by the next search. The 15 tests that the gate still races were chosen by reading, one or two for each part of the node, and not by measured coverage.

## Options

| question | option | result |
|---|---|---|
| End-to-end tests | One process, as before | Six tests that don't call `t.Parallel` ran alone for 191 s before any other began. Every new one would add to that |
| | **A process for each test** | No such wait, and a panic costs one test. The shorter tests take 127 s on 8 cores |
| Running each test once | Find the long tests in the source | Not built: helpers and subtests call `long` too |
| | **Run whatever `make test` skipped** | Exact, with no list. It also picked up a slow Kafka test that CI had never run |
| Bugs planted for `chaos` | Live | 36 of 36 caught, in 628 s on 5 cores |
| | Whole records | The first ten had up to 3 MB each |
| | **Shrunk records** | 35 records, about 490 KB in all, judged in 0.3 s. `slow_takeover` is in no record, so that bug stays live. The other bugs are still compiled |
| Pinning | Debian's packages too | Not done: its mirrors drop old versions. Python's packages are pinned |

The first shrinker demanded only that one violation stay the same. But removing calls makes new violations of the same rule, such as a history that one region never gave, and the test could have passed on those. Now every step must leave only violations that the whole record has.
A record tests the judge alone. Only the live runs show that the load and the faults still reach a bug.

## The first whole run

At 742c5fc6, with cold build and module caches, and Debian's packages already installed, it took **868 s**. The aim of 11 minutes was missed.

| part | ended at, in s | CPU-s |
|---|--:|--:|
| Downloads and builds | 67 | 1,300 |
| `make test`, 8 cores | 551 | 3,000 |
| Beside it on 24 cores: planted bugs | 495 | 2,000 |
| The log under the race detector | 489 | 1,600 |
| Other packages under the race detector | 384 | 1,700 |
| 1,100 seeds | 447 | 1,600 |
| Spin | 419 | 900 |
| Then: longer end-to-end tests, 15 cores | 838 | 2,700 |
| Raced tests, 5 cores | 866 | 1,000 |
| `chaos` twice, the live bug and the outside check, 12 cores | 776 | 800 |

The guess for the middle part was 8,000 CPU-s, and it took about 11,500. So the log's race tests went to the search, and `make test` got 13 cores. The fault runs used at most 1.6 of their 4 cores, so each gave one to the other two lanes. That layout had not been timed when this was written.

Seven tests failed for reasons in the code, and none for want of CPU:

- Two had data races in their own helpers.
- Three wanted advice at once that status now holds back for 10 s.
- A Kafka source that waited for its upgrade check showed no wait in its metrics.
- In a cut, a rebuild with a short timeout was refused for an expired guard. Status waited for the twin after it had read the clocks that date the guard.

## Whole runs on a quiet machine

| commit | time | result |
|---|---|---|
| 01c54f23 | 13 min 31 s | Failed: a lint in the benchmark, a test's nil logger, and a Kafka test that expected the old default for reused offsets |
| f1f064be | 13 min 25 s | Passed |
| f1f064be | Stopped at the failure | `TestALeaderThatTakesNoNewConnectionsGivesWay` failed by chance. A new cluster was spreading its leaders, so the node led no log for 37 ms, and the test asked `/readyz` before the fault was found. It now first waits for status to name the node |

## A raced test that had too few cores

`TestEveryWayInCountsTheSame` failed once under the race detector, with reads and price probes that timed out. It shared seven cores with two other raced clusters.
On three cores by itself, e967de65 failed reads in two runs of four, and e6839663 in four of four; both had delays of seconds. So the test was starved, and the fixed shares for reads may have made that a little worse.
It now runs by itself after the other steps, with the same load and limits.

## Two more failures, on a slow host

- `TestThePriceListGuide` sent its crowd before the new policy had reached the holder, so the first steps were in tenths. That is inferred from the mirror's `previous` of 1.3 at version 3. The test now waits for the price's watermark first.
- `TestAStoppingLeaderHandsOverToALiveMember` failed once, when etcd's fifth transfer of its lead timed out. Neither the test nor its package had changed. It is not traced, and not fixed.
