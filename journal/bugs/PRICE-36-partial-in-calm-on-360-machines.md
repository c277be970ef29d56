# PRICE-36: On 360 machines, one multiplier in 800 was partial

**Open.** It was seen only on version 2, and no later release has run on so many.

**How it shows.** 106 of 86,464 multipliers were partial [in calm](../runs/scaling.md).

**Cause.** Not known. [PROM-10](PROM-10-partial-in-a-rescale.md) has since taken up to 0.3 s off a moving price's age, and may have ended it.

**Shown by** `BenchmarkUnderLoadACalmClusterNeverStalls` in test. **It has not been run**, as it takes those machines.
