# FLOOD-6: A busy neighbour cost a node most of its reads

**How it showed.** `rush_while_a_domain_is_lost` with twelve nodes on three CPUs. While the returning nodes loaded their ranges, a goroutine waited 10 to 80 ms to run, and the limit on reads fell to between a third and a sixth of what they needed.

**Cause.** The delay doesn't say who is using the cores. From 20 ms a node cut its reads, to as little as 3% of its own CPU time, whether or not that shortened the delay.

**Fix.** The limit has [a floor](../read-limit.md): the node's ordinary rate of reads, or what its idle cores have room for. That is withdrawn only while its ranges lag or its writes are limited.

**Shown by** `TestANeighbourThatStarvesANodeCostsItsOrdinaryReadsOnlyOnceEventsLag` and `TestASlowMachineWithIdleCoresTakesNewReads` in internal/admission.
