# Overloads that outlasted their causes

**The problem.** Four runs had failed and not been traced: a stampede in `chaos`, a domain's return in a rush of reads, a steady load by HTTP, and `bench --scenario rush --scale 0.3`.
Every row below is one run, with the data in memory, on a virtual machine whose other CPUs were overcommitted.

**Part of it was the machine.** With jobs of low priority on every CPU, the kernel did not spread a run over the CPUs that it was given. In one sample 44 threads waited for one CPU, while the other two gave 62% and 30% to those jobs.
So "three CPUs" was at times 1.7, and runs differ by more than their code.

## The rush

Nodes had four CPUs, and the benchmark three. A stall is all nodes stopped for 2 s.

| build | | the benchmark's cores | outcome |
|---|---|--:|---|
| Before | no stall | 2.98 | Collapsed: 40,000 cells read a second |
| The client's changes, here and in the next section | no stall | 1.56 | Every target held: 254,000 cells a second, on 1.73 cores |
| | a stall, twice | 2.6, 2.7 | **Collapsed** |
| And the benchmark's reads have no parent context | a stall | 1.91 | Acks were on time again after about 15 s. Single reads' p99 was then still 50 ms |

**There were two loops.** A read that had waited 25 ms began a race, with contexts, a goroutine and a lap every 10 to 100 ms, and so did every retry. One delay so paid for the next.
A read now stays with its shared request until the node has failed it, fails a probe or has had a second, and only 512 race at once. By itself, at scale 0.015, the client used 0.39 cores after a stall of 3 s, and not 0.74. Both recovered at that scale.

The second was the benchmark's. 136,000 of 149,000 goroutines were waiting for the lock of one parent context. That is the `adjustsudogs` of [the earlier profile](reads-at-scale.md). The old client was not tried with this fix alone.

## A domain's return

`rush_while_a_domain_is_lost`, on three CPUs. Each row adds to the one above.

| change | longest pause, s | cells read a second | the benchmark's cores |
|---|--:|--:|--:|
| None | 53 | 438 | 0.7 to 1.0 |
| Single reads don't race. This run got only 1.7 CPUs | 82 | 564 | 0.6 |
| Small parts pass a node's arrears; a shared call keeps its priority at any size, and grows when refused | 29 | 3,568 | 0.4 |
| The small parts of wide reads lose that priority | 4.4: **held** | 6,565 | |

**The wrong guess was that prices had stopped.** The long pause was the client refusing its own probe of 16 cells. Wide reads of windows retry until their deadlines, so a node's arrears never emptied, and `Multipliers` was turned away without asking.
And priority went by a call's size, which inverts it: single reads that piled up made a large call, and a map's parts were small. The call now says which it is.

The last run also had the calmest machine, and its margin is small. What is left is [FLOOD-6](bugs/FLOOD-6-a-neighbour-costs-most-reads.md).

## HTTP

`--via http --scale 0.1 --sources 20`, with two CPUs for each side, held every target once nothing else ran there: on 1.30 cores before these changes, and 1.14 after. Beside other jobs the benchmark got one CPU of its two, and missed them all.

With one CPU for each side at scale 0.06 it collapsed as [before](cheap-refusals.md#a-run-that-never-settled). **Both sides took part.** The benchmark was full, held 18,900 descriptors, and also carries the link, which probably explains the old watermarks.
The nodes spent about a quarter of their time on refusals and connections, with the limit on reads at its floor: ten refusals of one read cost what its answer does.

So `Retry-After` now grows with the share that is refused, to 5 s. At scale 0.03, which keeps the nodes' one CPU 80% busy, and with the link apart from the benchmark, all nodes were stopped for 3 s:

| | ack p99 in each 5 s from the stall, ms | single reads |
|---|---|---|
| Before | 3,635, 1,958, 1,741, 93, 174 | 4,352, 4,454, 4,429, 3,277, 1,299 |
| After | 3,136, 1,114, 78, 143, 80 | 3,238, 3,098, 2,214, 1,050, 230 |

Both recovered by themselves. Clients that ignore the header gain nothing, and their flood from a starved benchmark was not run again.

## The stampede

| build | witness | CPUs | stampedes | violations |
|---|---|--:|--:|--:|
| Before | yes; no | 5; 2 | 4; 5 | 0; 0 |
| With the changes above | yes; no | 3; 2 | 3; 3 | **1**; 0 |
| And an unused connection may idle for 2 minutes | yes, by the seed that failed; no | 3; 2 | 3; 4 | **2; 883** |

The violation, with seed 2416599965, was a send that ended in EOF 11.5 s into a stampede, like [two before it](runs/last-faults.md#tracing-those-two). When the flood begins, a sender dials connections that it then doesn't need, and pools them.
`net/http` times a connection's first header from the accept, so the node closed each after 10 s, and a send could race that. A test shows the early close. That it caused these three is inferred from their timing.
The cost is that slow headers may now take 2 minutes too. Connections are bounded by their number, and strangers lose theirs first.

**The last row failed, so no run has confirmed that fix.** Builds and tests had taken the same CPUs: the machine stalled for up to 1.8 s, and the clusters took a minute or more to be healthy before any fault.
All violations but one were of time. That one, with seed 2857837882, was `price_inputs`: a demand of 66 for 72, published while a log of the twin had no leader, in a span that the judge took for calm. [It was late, and not wrong](bugs/JUDGE-10-late-inputs-called-wrong.md).
