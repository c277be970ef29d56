# The recommended city policy

## The problem

Replayed taxi traces gave exact counts and poor prices: gaps of 2.2 between neighbours, and 40% of changes reversed within a minute. The aim was under half of the default's on both,
with a concert's centre still at 3.0 within 15 s. The benchmark's cells are scattered and its drivers leap, so `harness/city` was written for this. It is harsher than the traces: the default has gaps of 4.0, and reverses 85%.

## The options

Tuned on seeds 1 to 16 with the real rule and steps over brute-force windows, without a cluster. R is a ratio of recent riders to recent and free drivers.

| smoothing, deadband, target | largest gap | reversed | concert at 3.0 |
|---|--:|--:|--:|
| The default | 4.0 | 81 to 91% | 0 to 21 s |
| 0.45, 0.3, the root of R (8 seeds) | 2.6 to 2.8 | 0 to 4% | 6 to 26 s |
| 0.45, 0.2, 5R / (R + 4) (8 seeds) | 2.0 to 2.5 | 30 to 43% | 4 to 20 s |
| 0.45, 0.3, the same (8 seeds) | 2.0 to 2.4 | 2 to 11% | 4 to 22 s |
| 0.75, 0.3, R with a max of 4.0: `even.json` | 1.5 to 1.6 | 2 to 9% | 2 to 10 s |
| **0.45, 0.3, R up to 3.4, plus a thousandth for each rider: `city.json`** | 1.7 to 1.9 | 13 to 24% | 2 to 12 s |

`even.json` wins every column, and has a bound: with smoothing s and own targets that span D, two neighbours' differ by at most (1 − 2s/3) D. It lost because it prices a crowd in one lone cell at 1.7,
and an airport's rank or a stadium's pickup point is just that. A lone cell at 3.0 needs (1 − s) D ≥ 2, so the bound is then over 2, and with a max of 5.0 at least 2.7. Both are shipped.

So `city.json` meets the aim by a tenth or two, on this traffic, and not by construction. A far larger concert would break it.

## Measured

On a real cluster, with seeds that were drawn after the tuning. The default first, then `city.json`.

| seed | largest gap | before the concert | reversed | concert at 3.0 |
|---|---|---|---|---|
| 293563891 | 4.0, 1.8 | 3.5, 1.4 | 88%, 22% | 0.8 s, 3.5 s |
| 4256456967 | 4.0, 1.8 | 3.6, 1.6 | 89%, 22% | 7.8 s, 8.2 s |
| 4177383946 | 4.0, 1.8 | 3.9, 1.2 | 83%, 22% | 4.0 s, 3.5 s |

## One rider is no surge

At first the ratio had 30 added above and below, so a lone rider with no driver about made a target of 1.2. The deadband hid that from the price, but it was announced to six neighbours, and [much of smoothing's cost](smoothing.md#what-it-costs) went on such cells.
Now 20 is added above. On the same three nights:

| added above | largest gap | reversed | concert at 3.0 | cells surging; the default has 13 to 19% |
|---|--:|--:|--:|--:|
| 30, as in the tables above | 1.8 to 1.9 | 20 to 25% | 2.8 to 5.0 s | 19 to 23% |
| **20** | 1.8 to 1.9 | 21 to 29% | 3.5 to 5.5 s | 11 to 13% |
| 15 | 1.8 to 1.9 | 23 to 26% | 3.8 to 5.8 s | 9 to 10% |

20 is the most, of these, that leaves two riders at 1.0. Three nights drawn after that choice (2446060072, 1151554787, 1013654972) are in [the guide](../docs/guides/city.md), and met all three aims.

## Wrong guesses

- **That smoothing would calm prices.** It adds six sources of noise, and reversals stay as they were. The deadband does all of that work, and 0.3 far more than 0.2.
- **That smoothing would halve the gaps by itself.** At the straight edge of a surge, 0.45 takes off only 30%.
- The first city asked for six rides a second, and had next to no free drivers. Every policy then saturates, so it asks for five.
