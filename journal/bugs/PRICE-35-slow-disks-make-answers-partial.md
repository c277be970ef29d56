# PRICE-35: Slow disks on every node make moving prices wait, and answers partial

**Open.** It is what is left of [PROM-10](PROM-10-partial-in-a-rescale.md).

**How it shows.** These are from the simulator, for a price that moves at every tick.

| each sync; the link each way, ms | oldest answer, s | longest without a price, s |
|---|--:|--:|
| 200; 800 | 1.9 | 0 |
| 300; 40 | 1.6 | 0.3 |
| 300; 400 | 2.2 | 0 |
| 400; 40 | 3.4 | 0.6 |

**Cause.** The twin's watermark waits for a commit in each region, and a price for one more. A read that would be nearly partial waits for the next step, or is refused if its patience is shorter. After 2 s of that, the older price is given.

**Tried.** Those waits, and the readers' turns between them. A price must be durable before it is given.

**Shown by** `TestAMovingPriceStaysFreshThoughEveryDiskIsSlow` in internal/harness/sim.
