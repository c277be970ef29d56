# FLOOD-6: A busy neighbour costs a node most of its reads

**Open.** The reads are refused as `overloaded`. No answer is wrong.

**How it shows.** `rush_while_a_domain_is_lost` with twelve nodes on three CPUs. While the returning nodes load their ranges, a goroutine waits 10 to 80 ms to run, and the limit on reads falls to between a third and a sixth of what they need. Reads then take seconds.

**Cause.** The delay doesn't say who is using the cores. From 20 ms a node cuts its reads, to as little as 3% of its own CPU time, whether or not that shortens the delay.

**Tried.** Nothing. A higher floor is no answer: [the low one](../shedding.md) is there for nodes that events alone keep 90% busy.

**To try.** Raise the limit again once a cut has left the delay as it was. Nodes that share cores would have to do so together.

**Shown by** `TestANeighbourThatStarvesANodeCostsFewReads` in internal/admission.
