# FLOOD-7: On a nearly full node, the floor of reads delays acks

**Fixed** in the model that showed it. Real nodes that share their cores still ack late in a flood: [FLOOD-11](FLOOD-11-reads-cost-a-busy-cpu-its-intake.md).

**How it shows.** In a model of one core, 90% of which goes to other work, a flood of reads keeps the node's delay at about 27 ms. An ack waits about ten times that, against a target of 100 ms. At 80% the delay settles at 4 ms.

**Cause.** Reads always get 15% of the node's CPU time, which is more than is left. That floor is cut only at a delay of 20 ms, and comes back as soon as the delay is under that.

[The measured 150 ms](../../docs/performance.md#overload) were not traced to this. They were worst in a flood's first seconds, when the model's delay too reaches 13 to 19 ms, with other work at 50 to 80%.

**Tried.** Keeping the floor low for a second after a late sample [showed no gain](../read-limit.md#what-still-fails) on real nodes. The floor is there for [FLOOD-6](FLOOD-6-a-neighbour-costs-most-reads.md).

**Fix.** [Fixed shares](../fixed-shares.md). In a flood reads are sure of only 5%, and get more only while commits take under 25 ms.

**Shown by** `TestAFloodOfReadsLeavesTheAcksOfANearlyFullNodeOnTime` in internal/admission.
