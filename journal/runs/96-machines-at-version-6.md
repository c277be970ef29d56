# 96 machines at version 6

## The questions, written before the runs

At 9e3ba8e0, 2 × 48 one-core machines took 6M events a second but served 57% of their reads, and shed events at 10M. Since then reads have fixed limits, one slow node holds back only its own reads, and a stalled feed is hedged.
On one machine the scenarios `slow-hosts` and `stragglers` imitate rented hosts. They can't show the cost of a packet between machines, or 10M events a second, which is more than 32 cores can send and count.

1. Do 2 × 48 now hold the large gate at 10M events and 500,000 cells a second, for three minutes? Do nodes still refuse reads on half-idle cores?
2. If not, what do they hold, and where does a busy node's time go?
3. Which change gives what? The same machines also run the build from before these changes, and readers with and without hedging to the other region.

Added after the first runs, for the same machines:

4. Do 45 nodes join three nearly full ones in each region with no cell pausing for 5 s? One machine shows that only with shared cores.
5. What load holds the large gate on the cluster that has grown?
