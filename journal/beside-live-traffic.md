# Three harms to live traffic

With the fixed paces gone, three runs at scale 0.3 on four cores still hurt live traffic: a region's restart, the first seconds of a drain, and a concert with nodes coming and going.
Each was traced with the time of every request beside each second's use of the cores. [The runs](runs/catch-up.md#old-against-new-on-a-quiet-machine) have the figures before and after.

## A restart: the client did much of it

**Reads that waited took the senders' cores.** In an outage 10,000 reads pile up in the benchmark's client, and each went on asking all three dead nodes. That took it from one core to all of its two, and acks from the healthy region to 1.2 s.

| tried | the senders' cores in the outage |
|---|--:|
| As it was | 2.0 |
| A read sits out its later rounds while every node fails its probes | 1.9 |
| Its first round too | 1.8 |
| And "the node is not keeping up with reads", which the client says itself, no longer counts as a sign of life | **0.7** |

The last was the cause: it had the client trust a dead node again many times a second.

**A write went home too early.** A request carries several shards' events, but whether it went to the twin was decided by the first. Logs come back one by one, once 1.3 s apart, and the request waited for the last. Now it goes home when all of its shards have.

**The pile came back all at once.** A node sends readers away only until it serves its first range. While the rest load, the waiting reads fail slowly and try again, at both ends' expense. After the two changes above, a slow restart
still had acks at 11 s for that. Now only 128 reads that have waited 2 s may be trying at a time. With the nodes' cores crowded on purpose, that took the worst 10 s from 1.5 s to 0.3, in one run each.

**Still open.** Acks reach 0.3 to 0.4 s while a region loads, which here shares its cores with its twin. And ranges that serve but lag, because loads have the cores, still slow their region's intake as an overload would.
The 11 s run had such a lag, and no restart since has been as slow, so the last change is not proved against it.

## A drain: the rate swung

The rate went between 1.7 and 3.9 times real time every 12 s, and each peak filled the cores, with acks at 125 ms and reads at 50. The gain assumed that a merge's cost is reported in a second. It takes three or four, since ranges put off
combining old sheets, and the meter smooths. The rate also grew only in beats that had a commit, so twice as fast under load as in its own test. It now grows at the test's pace in both, and shrinks as before.

On a shared machine that took the worst 10 s from 79 and 26 ms to 64 and 17, in one run each. **On a quiet one it made no difference**: there both held the gate, and the 210 ms of the earlier run did not come back.
Nodes had by then begun to checkpoint in turns, and not all at once, which may be what cured it.

We did not make the meter hold its peaks, or aim lower than four fifths. On one-core machines some node is always writing a checkpoint, so every drain would run at its floor.

The slower rate also showed that a merge could overrun a small disk between two measurements of it. It now counts what it has added since.

## A concert: the log's copy did not give way

A new replica of a log was sent its 50 MB or more as fast as it could save them, and the leader reads those between its commits. That filled the cores for three seconds, with acks at 150 to 190 ms. Loading, which gives way, left them near 60.

| option | |
|---|---|
| A fixed rate | [It was removed](moves.md) because it knew nothing of the machine |
| Rest while the node is 80% busy, as a replay does | The meter takes half of those three seconds to notice |
| Rest in proportion to the leader's own reading | By the profile that is 8 ms in a window's 140, so it would not slow the copy |
| **Rest three times as long as each window took** (`quorum/copying.go`) | Chosen: the pace is still the machines' own |

It applies only while the log has all its voters without the copy, and for 30 s at most. Adds and removals took no longer.

**Still missed:** single reads, at 36 to 78 ms. The slowest come while leases change hands, when we take it that a range's multipliers wait about 100 ms for the new holder, and hold up the reads that share their call.
The pause of 1.5 s never came back, on the old code or the new. In that run the nodes may have counted the senders' cores and not their own, which the benchmark's `--node-cores` now prevents.
