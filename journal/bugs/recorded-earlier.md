# Failures that were recorded earlier, and left

A review of 03d6772 went through the journal for every failure that is not clearly fixed. These are the ones that have no file of their own.
None was reproduced again, before or after the fixes in this folder. None has a test, and nothing has been tried beyond what its page says. The numbers are the review's.

## Freshness and time

| | what | recorded in |
|---|---|---|
| 24 | A multiplier was 2,154 ms old in a removal. PRICE-7, which has since been mended for removals, is the likeliest cause, but that is not proved. | [outside-check](../outside-check.md) |
| 25 | On 360 machines, 106 of 86,464 multipliers were partial in calm. Zones went home 4 s too soon, and were priced from windows 22 s old. | [scaling](../runs/scaling.md) |
| 26 | `chaos` reported `stale`, `paused` and `stuck` on starved cores. The last two have no explanation beyond the starving. | [second-round](../runs/second-round.md) |
| 27 | At the full load, acks took up to 8.6 s, and a multiplier was 2.9 s old. The disk is suspected. | [second-round](../runs/second-round.md) |
| 28 | Twenty machines stalled for 2.2 s before a cut, for a reason not found. | [catch-up](../runs/catch-up.md) |
| 30 | A restarted region refuses a few requests after 60 s, and takes up to 111 s to be healthy. Acks took 11 s in a slow restart. | [faults](../runs/faults.md) |
| 31 | At 16a0b70 an add held a multiplier for 2.6 s, and one waited 2.45 s with no fault. Pricing has been rewritten since. | [faults](../runs/faults.md) |
