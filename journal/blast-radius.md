# The blast radius of a few machines

## The problem

On 360 machines, losing 8 made every answer in both regions partial for 30 s. With no `--domain`, the planner gave each log three neighbours in name order, and one log without a majority holds back every watermark.

The aim, at 500 nodes a region: every log keeps its majority through the loss of any domain, of any 2% of the nodes in a row, and of a random 2% in 99 draws of 100. No range loses both replicas to the first two.

## Domains and neighbours

The balancer scored a group by its number of domains. With five replicas that can't tell 2+2+1 from 3+1+1, so it now counts pairs that share a domain, and then pairs within 2% of each other by name.
Distance is the lesser of the two in byte order and in numeric order, since fleets are often named `east-9`, `east-10`. Only those two counts can cause a move.

"Far apart" is just a tie-break between equally light nodes, and only for logs. It stops at an even spacing, a third of the region for three replicas. Always taking the farthest node would leave neighbours for the last logs,
and so give some node a second log, which is what [limited throughput](placement.md#machines-that-only-look-alike) before. From 12 to 200 nodes with the advised shards, no node gets two.

## Five replicas, or fewer logs

No placement helps against a random draw, except by having fewer distinct groups. Over 20,000 draws of 10 from the planner's own plans for 500 nodes:

| | some log loses its majority | what it costs |
|---|---|---|
| 64 logs of three | 6.5% | |
| 9 logs of three | 0.9% | A shard takes about 1.1M events a second on one core, so the region takes 10M |
| 64 logs on 9 groups of three nodes | the same, by the same sum | The same, as each of those nodes has seven logs |
| **64 logs of five** | **0.26 to 0.37%** | 320 nodes hold logs, not 192, and a leader sends each entry four times |

The last row is five layouts: no domains, three in turn, three in blocks, three of 100, 100 and 300 nodes, and 25 racks. All of them also outlive any domain and any run. The uneven one gives some nodes two logs.

Five are automatic only from 400 nodes, where each replica can have a node to itself. At 200 nodes the odds are about the same as at 500, but five would double up the logs. **Throughput with five was not measured.**
A round of planning at 500 nodes went from 4 to 7 ms. Logs change size one replica at a time, by the same steps as any move.

## The restart rule with five

The code counted voters and not three, except in when to drop a voter, hold back a learner or call the disks full. `restart.pml` now has `FIVE`. It holds from the hard case, in which two of the three disks that had an entry go back
(1.5M states), and from six IDs, where ties arise (3.9M). It fails without fresh IDs, or with a majority of pledges. **Searches from a quiet start did not finish**: they found nothing in 10M states and 4 GB.
A fifth of the simulator's seeds ask for five, in regions that grow and shrink past that size. 1,200 seeds passed.

## A test that had been lucky

The new placement failed `TestASlowMachineIsRelievedUntilItHasLongBeenCalm`, which slows the leader of one log. Tried on all 15 leaders, the old planner failed on 4, and so did the new.
A machine at half speed was rated 58%, and was handed ranges again until it was nearly as busy as before. A slow follower now keeps the same slack as a leader, and all 15 pass. In the model of uneven machines that takes more copies (114 for 85 at 50 nodes).
`TestSteadyLoadMovesNothing` is lucky too: under about one seed in twenty, before this change as well, noise swaps a publisher and its standby once. That copies nothing.
