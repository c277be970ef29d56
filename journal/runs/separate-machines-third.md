# Large regions, after the throttles and wide reads were mended

## The questions, written before the runs

[The last runs](separate-machines-again.md) left four causes, which have [been worked on](../large-regions.md). One machine has neither the cores, nor the cost of a packet, nor hosts that stall one node at a time, nor a real power cut.

1. Do 2 × 12 one-core machines take a step from nothing to the standard load with its reads? What is the most that they hold? Is every acknowledged event kept when a region loses power?
2. Do 2 × 48 carry that load, also while a domain is partitioned for two minutes and returns? As events and reads rise together, where do they give out, and do they then level off?
3. Does a cluster of three one-core machines a region grow to 48, and to 100, within the promise on rescaling?
