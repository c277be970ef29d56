# What a node's logs share, and what an idle one does

**The problem.** Six idle nodes took 0.32 of a core against a target of 0.15, and each extra shard 0.034 more. [Earlier work](log-syncs.md) had found the profile flat.
