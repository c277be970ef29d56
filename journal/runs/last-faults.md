# Chaos and the simulator, after the last fixes

These ran on one machine, beside other work. They are shorter than the hour of each and the 50,000 seeds that were wanted, and most are of commits a little before the last fix, bf6cc9df.

## Chaos

33 minutes each at c706591b, with every kind of fault, and the data in memory. **Both failed.** Neither lost an event, counted one twice or gave a wrong count.

| run | seed | violations |
|---|---|---|
| without a witness | 2409732054 | 2: `narrow_cut` did not drain ([LOG-39](../bugs/LOG-39-many-caps-fill-a-narrow-link.md)) |
| with one | 1879515878 | 1 of those, and 297 `price_rate`. The five that were printed are prices dated 20 s ahead, by a region that started in a cut with its clocks that far ahead ([LOG-5](../bugs/LOG-5-clocks-ahead-at-start.md)) |

Runs of under 10 minutes, such as CI's, have neither of those faults.

## The simulator

No seed lost an event or counted one twice.

| seeds | commit | failed |
|---|---|---|
| 300001 to 310000 | 3ed847be | 303966 ([STATE-32](../bugs/STATE-32-a-log-that-started-over-waits-after-a-power-cut.md), fixed), 305423 ([JUDGE-5](../bugs/JUDGE-5-a-holder-misses-its-own-step.md), fixed), 309499 ([JUDGE-1](../bugs/JUDGE-1-dated-ahead-by-a-wrong-clock.md), open) |
| 310001 to 315000 | c706591b | none |
| 315001 to 325000 | ffab2fa4 | 323989 (JUDGE-1, open) |
| 325001 to 330000 | bf6cc9df | none |

## After the redesign of recovery

**Chaos**, 20 minutes each with every kind of fault, at 1cf0f9f2, on four cores each with the data in memory. Neither showed a loss, a wrong answer or an epoch going back, and both failed on time.

| seed | witness | events | violations |
|---|---|--:|---|
| 1640047991 | no | 1,492,358 | 9 `stale`, the first at 2.1 to 2.3 s just after `wrong_clock_cut`, not traced. 2 `spread`, which were the judge's: see `refusal_put_off` |
| 226620110 | yes | 1,507,229 | 56 `spread`: partial and refused prices in a stampede, during which the machine stalled for 625 ms. Not traced |

Other load shared their cores at times. Afterwards 100 s of stampedes, and 100 s of stampedes, slow nodes and clock jumps, had no violation.

**Seeds.** 19,500 from 7100000 ran while the code changed, and seven failed. Five were faults of the system and are fixed, LOG-40 and JUDGE-6 among them; 7106077 is a takeover's exception, and 7112101 was the simulated operator's.
2,500 from 7200000 ran at d68fc87d, and two failed: 7200265 was the judge's, and 7202101 is JUDGE-7.

## Tracing those two

**`stale` after `wrong_clock_cut`.** A log that has run ahead serves again once it leads by under 3 s, but its time stands still until then, so no price's date comes. Status called that healthy.
The violation did not recur in three such rounds, but prices were 1.6 to 1.75 s old in two of them. Status is now degraded while the logs lead by over 1 s, and the oldest price was then 1.1 s.
Three more runs had one CPU each, starved, and were stopped with violations of time.

**`spread` in a stampede** recurred with that fault alone. No price was late. A read of many waited seconds for its slowest cell, and the first answers aged meanwhile. Each run is 150 s, with the same seed:

| build | CPUs, shared with other work | violations |
|---|--:|--:|
| Before | 4, with little else | at least 5 |
| Prices are renewed straight from their owners, and an overloaded node refuses what it has aged | 3 | 42 |
| A peer's refusal counts as overload for 3 s, and a search then ends after 1 s | 3 | at least 5 |
| An overloaded twin's silence is no cut | 4 | 32 |
| Each relayed answer says whether its node is overloaded | 2 | 2, and none of a price |

The wrong guess was that an overloaded node refuses its peers. It mostly delays them. The last two violations are sends whose connections the node had closed, 13 s into a stampede.
The suspect is the 10 s that a new connection is given for its first request, in a race with a starved client. That is not proved, and not mended.

**20 minutes with every fault**, seed 1640047991, on 3 CPUs: 1,481,523 events, and `narrow_cut`, `wrong_clock_cut` and `stampede` held. **It failed with 3 `stale`**, all at the start of two streams.
A quiet range's snapshot was vouched for only by its last step. A snapshot now waits up to 0.5 s for the holders' reports. No long run has been made since, nor one with a witness.

## With passive standbys

**Chaos.** Two runs of 20 minutes at 68beb1ed, on four cores each with their data in memory, had no violation: one with `--passive --default-ranges`, and one with `--witness`.

**Seeds.** 24,500 fresh ones ran on changing code. None showed a lost event or a wrong answer. Four early failures are mended (8002760, 8003338, 8007980, 1008019117). **Five of the last 8,000 were stuck.**
The latest changes to recovery and the planner were suspected, wrongly. Each seed's transcript parts from the failed one only where its fix first acts, and then passes.

| seed | at | cause |
|---|---|---|
| 1008033432, 1008037184 | 89f9587e, e0a9e8bf | [A passive standby copied the twin's checkpoints](../bugs/STATE-40-a-standby-follows-the-twin.md), so a rebuild never ended |
| 8038406 | e0a9e8bf | [A follower missed its leader's last commit](../bugs/LOG-43-replicas-stay-in-a-history-that-lost.md), and stayed in a history that had lost |
| 8040076 | eebc9cfa | [So did an override of an override](../bugs/LOG-43-replicas-stay-in-a-history-that-lost.md), which also kept two empty replicas out |
| 1008045467 | eebc9cfa | The simulated operator's. Two logs had a leader, and two earlier histories each. It kept stopping those histories' nodes to abandon them, which status didn't ask for, and so a third log never had three voters for long enough to be rebuilt. It now stops a node only for a log without a leader: `TestNoNodeIsAbandonedForALogThatHasALeader` |

**`TestAnUpgradedKafkaSourceCountsEachRecordOnce` failed once** at 89f9587e, in "a region at a time, through elections". The source logged that Kafka had lost a partition's end, went back from 140 to 0, and a lag of 150 then stood for three minutes. The test ended before its recount.
The imitation broker answers -1 for an epoch's end while the next epoch has no record, which would explain the reset, but not the standing lag. The test is unchanged, and six more runs of that case, made to reproduce it, passed. It was [traced and fixed](../kafka-identity.md#a-lag-that-stood-after-a-reset) later.
