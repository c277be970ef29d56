# Power cuts and reads, on separate machines

## The questions, written before the runs

1. Log segments are now [reused and overwritten](../log-syncs.md), and [recovery](../lives.md) is a new design. One machine can only model a power cut.
   When machines really lose their unsynced writes (one, a majority, a region, both regions), is every acknowledged event kept, and does each log come back with no operator?
   The smallest cluster that can tell is 2 × 3, with a machine for the senders.
2. At 49e901c7 the standard reads collapsed 2 × 12 one-core machines to 0.12M events a second, and 2 × 48 to 36,000. Reads now share one quorum read, and excess reads are shed.
   Do those clusters carry the standard load with its reads, the larger also through the loss of a domain? If not, do they level off or collapse, and what fills first?
   One machine has neither the cores nor the cost of a packet.
