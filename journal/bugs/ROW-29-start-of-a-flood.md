# ROW-29: The start of a flood makes other clients' reads partial

**Fixed only in the throttle's model** by [a gentler gain, and no first step in a flood](../shedding.md). What real processes still show is open as [FLOOD-5](FLOOD-5-no-room-for-checkpoints.md). First recorded in [admission](../admission.md). The refused write is [FLOOD-2](FLOOD-2-small-sender-refused.md), and late multipliers beside a greedy client were [FLOOD-1](FLOOD-1-prices-age-in-one-request.md). Both are fixed.

**How it shows.** `scripts/flood -both -rate 15e6`, with six nodes on two cores. In the flood's second and third seconds, 8 and 10 reads were partial in two runs, with watermarks up to 2.3 s old.
On three quiet cores none was, in two runs, with 1.3 and 1.8 s. Acks take up to 1.6 s meanwhile.

**Cause.** A shard takes a multiple of what it has been taking until it hears of a lag, half a second late, while the flood's handshakes and refusals take the cores.
In a profile of the first two seconds, handshakes have 18% of the nodes' time, requests' handlers 23%, and counting the events 6%.
So what is left is mostly work that comes before any permit, or under one that ends by a timer. The logs and the feed wait for the cores behind it.

**Fixed so far.** Beside other clients, a shard whose node has no cores to spare gives a flood no step beyond its usual rate. It knows that sooner than it hears of a lag.
On two cores the lag used to come back all through a flood of 15 s (32 of 899 reads partial, and watermarks 1 to 2.3 s old). Now it was 0.4 to 1.2 s from the fifth second on.
That cost the flooder 18% of its events. A large honest sender that starts from nothing beside others, on full cores, gains its share more slowly too. One that is alone is not affected.
`TestAFloodThatFillsTheCoresIsHeldBeforeItsLagIsHeardOf` shows it.

**Tried.** In the throttle's model, growing by 1.5 instead of 3 while a client has a queue beside others. The worst lag stayed at 2.1 s. The journal page lists three earlier attempts on real processes.

**The throttle alone was not enough.** The same command for 15 s, on two cores of a busy machine, with the flooder and the ordinary client on a third. The first three runs of the new build were alone, and the rest alternated.

| build | partial reads, of about 900 | oldest watermark, s | ack p99, s | the flooder's events, thousands a second |
|---|---|---|---|---|
| before the shedding | 105, 73, 198 | 3.1, 3.1, 3.3 | 1.2, 1.6, 1.9 | 119, 43, 31 |
| with it | 14, 591, 259; 173, 124, 126 | 2.2, 6.4, 4.0; 3.8, 4.3, 3.7 | 0.8, 1.4, 1.4; 1.0, 0.7, 1.2 | 501, 100, 231; 324, 395, 441 |

Far more is taken, and acks are a little sooner, but watermarks are no fresher.

**Test.** `TestTheStartOfAFloodMakesNoReadPartial` in internal/log/ingest, whose node doesn't notice in time that it is starved.
