# The reworked reads and standbys, on separate machines

## The questions, written before the runs

Since [the last runs](separate-machines.md), caps are [confirmed through a tree](../reads-at-scale.md), standbys are [passive](../passive-standby.md), and a node's logs share a worker.
One machine has neither the cores, nor the cost of a packet, nor a real power cut.

1. Do 2 × 12 one-core machines carry the standard load with its reads? When a region loses power, and then both, is every acknowledged event kept, and how soon is every range served?
2. Do 2 × 48 carry it, also while a domain is partitioned for two minutes and returns? As events and reads rise together, where do they give out, and do they then level off?
3. Does a cluster of three one-core machines a region grow to 48 under load, within the promise on rescaling? Does it then hold 80% of what one founded at that size does?
