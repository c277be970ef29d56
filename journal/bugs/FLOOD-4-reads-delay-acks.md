# FLOOD-4: A flood of reads delays acks

**Open.** No event is lost or refused for it.

**How it shows.** `bench --scenario overload --excess-of reads`, with six nodes on two cores. The acks' p99 is over the gate of 100 ms by every way in. [The runs](../cheap-refusals.md) have the figures.

**Cause.** A node sets no limit until a sample has found it late, so a flood's first 100 to 200 ms are all let in. In a trial of 15 s that alone is the p99.
Afterwards the limit holds the mean delay at 4 ms, with the cores about 95% busy. Refusals take a quarter of them, and can't give way to a checkpoint as answers do.

**Tried.** A target of 2.5 or 1.6 ms answered fewer reads, with no gain that could be told from the noise. Having the pacer earn less while its timer is late did help, and was kept.

**To try.** A limit that stands before any overload, at a node's share of the idle cores. It would refuse bursts on any machine that neighbours keep busy.

**Shown by** `TestTheStartOfAFloodOfReadsLeavesTheNodeOnTime` in internal/admission.
