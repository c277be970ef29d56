# Only an operator founds a cluster

## The problem

A node on an empty directory can't tell a new cluster from a volume that isn't mounted. Nodes founded a region as soon as their seeds agreed, so with default flags three things went wrong:
two empty regions served as a new cluster ([STATE-1](bugs/STATE-1-boot-without-volumes.md)), an empty node joined whichever cluster called it ([STATE-2](bugs/STATE-2-two-clusters-merge.md)),
and a region served another cluster's directories ([STATE-3](bugs/STATE-3-foreign-directory.md)). Each had a proof that no fix exists without a name kept apart from the data, or a step that is taken only once.
A fourth, [STATE-34](bugs/STATE-34-wiped-seeds-found-their-region-again.md), was a race between wiped seeds and the rest of their region, which a wait of 3 s only narrowed.

## The decision

`--cluster` is mandatory, and `twinsurge init` is the step. [The formats](../docs/formats/identity.md) have the rules. The vote among seeds, the vouching, the spreading of the name, the lineages in the badge,
the state in which a node "takes no part", and the moving keys in a user's etcd are gone. In `internal/cluster`, tests and generated code aside, 737 lines went and 496 came.

| question | options | chosen, and why |
|---|---|---|
| May an empty region make a plan because its twin has data? | (a) Yes, as before, and mark the plan as provisional so that returning disks prevail. (b) Only on `region rebuild` | (b). (a) keeps the race, and the rules for a region that was founded apart. With (b), disks that return find nothing to displace. It costs a second or so in a rebuild. Until then the region lists no shards and refuses reads, and the survivor takes it for silent |
| Is a gate on the first plan enough? | (a) Yes. (b) The logs need a permission too | (b). In a large region the nodes of one log can be wiped while others keep the plan. If that happens in both regions, the two new logs would pair. `Plan.Founding` is withdrawn once every log has paired |
| What is the name of a directory of format 1 or 2? | (a) Any that the node is given. (b) The one that format 3 would have given it | (b). (a) would reopen STATE-3 for old backups. The cached view of either region has the east's lineage, so every node prints the same flag |
| What does a node do on another cluster's directory? | (a) Wait, and say so in status. (b) Exit | (b). It waited because its seeds might be the wrong ones. Nothing that they say matters now |
| What if every cached view is damaged, and the logs are sound? | (a) Ask for `init`. (b) Make a plan | (b), without the permission to pair. `init` must refuse beside data |
| Does a second `init` succeed? | (a) Yes, doing nothing. (b) It fails | (b). One that always succeeds would end up in start-up scripts |

## What is left

`init` is the operator's word that the cluster is new. If it is run while every volume of both regions is unmounted, and no machine has [a note of the first](bugs/STATE-1-boot-without-volumes.md#a-second-init), it founds a second cluster under the same name.
Likewise `region rebuild` is the word that the nodes which don't answer have lost their disks. Status names them first.

## Wrong guesses

- The planner package withdrew `Founding` at first. That added a plan to every simulated run, and so moved every seed. Two scripts about an override with a slow clock then no longer reached the state that they test.
  Without the change, one of them misses that state in 9 of 40 seeds too. The coordinator, which sets the permission, now withdraws it, and the simulator's stand-in does so without a new plan.
- A region counted as having data once any replica said something other than `pairing`. A report with no pairing at all then made an interrupted `init` impossible to finish. It now takes `paired`.
