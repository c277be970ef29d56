# The second round's last checks

The code went on changing as these ran, since they found bugs. So each names its commit, and **none of the long ones ran on the last**. [bugs.md](../bugs.md) has each fix.

## The simulator

| commit | seeds | failed | what they were |
|---|---|--:|---|
| 15a9929 | 5118, met in passing | 1 | An epoch went back after two takeovers in one second. Fixed in fd5752c. |
| 375e0d6 | 100,001 to 108,000 | 2 | Both the judge's: a takeover that showed late, and a log's only disk. Corrected in f277dcd, and [read by another](../chaos.md#since-e4f1492). |
| c36c8cf | 1 to 100,050 | 9 | Acks lost after an `abandon` that outlived its node's return (2319, 49791); a rebuild that never ended (633, 86615, and by their symptom 12730 and 82843); an epoch that went back after a suspension (36291). Those were real. Two were the simulator's own (1429, 92357). |
| 9b6ca99 | 1 to 100,050 | 1 | 42361, **open**: a region that was told to start over a second time, in mid-rebuild, was left with a range that no node served. Its twin went on, and no answer was wrong. Not traced. |

For 1429, a zone's term that leaps past the second of a takeover's order now counts as that takeover. For 92357, the simulated operator no longer abandons data while the twin is emptied, which the fault already ruled out at its start.

## Chaos

CHAOS

Earlier long runs of this round, at 0b6e0f9, found `published_ms` trailing its inputs ([prices in the log](../prices-in-the-log.md)). Those at 86b1b9f could not get their ports, and four at bfcdf82 and e4f1492 were cut off, with no violation until then.
[The outside check](../outside-check.md) has a page of its own.

## The gates

| at 70597a8, scale 0.3, nodes on 4 cores of a virtual machine, 3 minutes in the windows | measured | limit |
|---|---|---|
| A node killed; frozen | fresh 534 and 395 ms; a multiplier missing for 2.1 s | 2 s; 3 s |
| `concert` | add 29 s, remove 16 s | 60 s |
| | **longest pause 1.5 s; fresh 1,274 ms, ack 157 ms, single read 101 ms** | 1 s; 500, 100, 20 ms |

The concert's 50,000 events a second and its two further nodes shared those four cores, and used three of them on average. At the full load, on separate machines, [it paused nothing for over 0.4 s](catch-up.md). The ten-minute cut is on that page too.

STEADY
