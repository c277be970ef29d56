# Throttles and wide reads in a large region

## The problem

[On 2 × 48 one-core machines](runs/separate-machines-again.md#what-fills-first), reads never got much past 100,000 cells a second, and a step from nothing to the standard load made acks take seconds for up to 40 s, with the median machine half idle.
The throttles had been tuned on three nodes, where any lag is the region's. Among dozens, one machine is always late.
