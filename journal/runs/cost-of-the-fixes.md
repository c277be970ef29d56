# What the fixes since 03d6772 cost

`twinsurge bench --scale 0.2 --fill 1m --duration 45s`, three times for each commit, in turn, on 32 cores that ran nothing else. No run had a wrong answer.

| median (range) | 03d6772 | 449c22bd |
|---|---|---|
| Events per CPU-second | 238,000 (226,000 to 262,000) | 118,000 (109,000 to 118,000) |
| Ack, p99 in ms | 60 | 57 |
| Single read | 10.4 | 6.5 |
| From an event to a read | 248 | 245 |
| From an event to a price | 512 | 509 |

**At this load an event costs twice the CPU that it did**, and nothing takes longer. An earlier pair of three runs, on a noisier machine, gave 165,000 (155,000 to 234,000) against 122,000 (118,000 to 129,000) at 07609f9f, so most of it had come by then.

It has not been profiled. The likeliest cause is that every read of a price is now [confirmed by a log](../bugs/PRICE-9-paused-machine-gives-old-epoch.md), which costs by the read and not by the event.
The full load has not been run again, so the share there is not known.

What each fix costs in availability, and in formats, is in its file in [bugs/](../bugs/README.md).
