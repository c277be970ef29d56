# Fault runs with a witness

All ran on nine cores of one machine, shared with up to six other clusters, with their data in memory. Every run that was started is here.
**`chaos` found nothing. The outside check found two bugs**, and neither was in the witness. None of the finished runs had the last fix, b6e2081.

## Chaos

| run | commits | runs | faults | events | reads | oldest multiplier in calm | slowest takeover | violations |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `--witness`, 10 minutes | 4be95cd to 9f81058 | 13 | 462 | 9,880,362 | 10,800,426 | 1.7 s | 4.0 s | 0 |
| 10 minutes of 15 kinds, most of them of the witness, the link or a region | a9f6a08 | 2 | 91 | 1,499,784 | 1,647,773 | 1.2 s | 4.0 s | 0 |
| CI's two minutes of takeovers | 4be95cd to 9f81058 | 29 | 170 | 4,620,527 | 5,051,086 | 1.5 s | 3.9 s | 0 |
| Cut off: one by a stray signal, two for a newer build | 4be95cd | 3 | 9 | 200,399 | 222,430 | 1.6 s | | 0 |

Seven of the full runs were at 4be95cd, which had the first bug below. So a clean run says little about a fault that needs two things in one half second.

## The outside check

| commit | seed | faults | events | result |
|---|---|---|--:|---|
| 4be95cd | 494403365 | Seven wipes, each followed by the witness's death | 2.2M | Nothing |
| 0cb3c55 | 1042933094 | All 22 | 5.9M | Nothing |
| b0e8ab3 | 2006410015 | All 22 | 5.5M | Nothing |
| 7e10ab8 | 979618222 | All 22 | 5.6M | **5 `history_at`, and 1 `takeover_price`** |
| b6e2081 | 979618222 | Stopped in the tenth, to free the cores | | Not judged |

The seed picks the faults and not the traffic, so no run here shows that a bug is gone. The tests do.

**The 15 late multipliers of bc6cd45** came just after the witness was killed, but their watermark was from 1.8 s before that. It was also 10 s after a wipe, which is when a restarted node gets its leases back.
A new holder whose cell waited for its neighbours went back to the watermark of its range's last step. That run's record was gone, and real processes didn't repeat it, so this is inferred from its times and its cell, which policies smooth.
In the simulator, with no witness at all, it gave a watermark 18.7 s old (`TestAPriceStaysFreshIfSmoothingBeginsAsItsLeaseChangesHands`). `TestLosingTheWitnessAgesNoPrice` plays the wipe and the witness's death without a policy, and passed before the fix too.

**The five `history_at`** were of one cell. The east, cut off from everyone, published version 34, and the west took over with 33. For any later time both gave that price, rightly.
But the west gave it under the epoch that it was made in, which 34 outranks, and the east under the west's, since the answer depended on the order in which a region had heard of the two.

**The `takeover_price`** was of the same cell, whose price had not moved by the next takeover, four minutes later. The rule wanted the publication with the latest time, and that was the overruled 34. The system gave the one in force.
