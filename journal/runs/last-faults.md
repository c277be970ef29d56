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
