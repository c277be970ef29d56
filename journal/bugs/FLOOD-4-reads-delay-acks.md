# FLOOD-4: A flood of reads delayed acks

**How it showed.** `bench --scenario overload --excess-of reads`, with six nodes on two cores. The acks' p99 was 142 to 322 ms, against a gate of 100.

**Cause.** A node set no limit until a sample had found it late, so a flood's first 100 to 200 ms were all let in. Afterwards refusals took a quarter of the cores and gave way to nothing,
and each of Go's collections stalled a node for 100 ms or more.

**Fix.** The limit follows a probe every 3 ms, refusals come out of it, and collections are rarer in an overload. [The entry](../read-limit.md) has the runs, and what is left.

**Shown by** `TestTheStartOfAFloodOfReadsLeavesTheNodeOnTime` in internal/admission.
