# The benchmark's scenarios for floods, slow hosts and large clusters

Four faults could be shown only by one-off scripts, each with its own load and its own idea of passing: nodes refuse reads on
half-idle cores, a flood of reads costs events, dozens of new nodes pause cells, and the load itself can't be held above scale 25.
A fix for any of them needs one command that judges it the same way each time, with a recount.

## Slow hosts

On 96 rented machines, hosts took a quarter or more of a machine's time in 8.7% of the seconds, and almost never stopped it.
So the scenario gives each node one core and a neighbour of real-time priority.

| how to be the neighbour | |
|---|---|
| Stop and continue the node by signals | Not chosen. That stops its threads but not the kernel's work for it, and models the rare case. |
| Threads of the benchmark itself | Not chosen, and not tried. Each would hold one of the Go scheduler's processors while it spins, which delays the senders, and would count in `sender_cores`. |
| **A process for each core, under `taskset` and `chrt`** | Chosen. It ends when its standard input does, so a killed benchmark leaves no real-time process spinning. |

Refusals are read from the nodes' metrics, since the Go client retries without telling its caller, and a few needless refusals are what stop wide reads.
A node whose metrics count no reads at all fails the run, so that a renamed metric can't pass for no refusals.

The first try ran one node a region, to fit two cores, and waited two minutes for a cluster that can never form. `bench` now refuses fewer than three nodes, and lets nodes share cores if there are too few.

## Floods

`overload` multiplies the most reads that an idle cluster can serve. The flood's question differs: the nodes are already 70% busy, and their usual reads are multiplied.
It reuses `overload`'s impatient clients and tallies, and judges acks against what was *due*, not against the 10 s before, which would excuse a cluster that was already failing.
A run misses if the nodes weren't busy or the flood wasn't offered.

At first the target for afterwards also counted failed reads. That is stricter than the gate, and a run failed it for refusals that it also had before the flood. Failed reads are now reported, and partial ones judged.

The one-off script flooded through `epoll`, as `net/http` needs more CPU for a read than a node does for a refusal. The scenario keeps `net/http`, so that every way in has one client,
and so it needs more cores than the nodes have: two cores offered about 10,000 reads a second beside 160,000 events. `scripts/flood` stays, since it asks something else: what one token's flood of *events* does to another token.

## Cities

With one Zipf curve over all cells, scale 25 gives the hottest cell 2.7M events a second. Now each 2M events a second have a curve of their own.

| | a sender's heap at scale 10 | at scale 20 and 50 | to make an event |
|---|--:|--:|--:|
| One table over all cells (before) | 687 MiB, and 2.4 GiB while building it | refused | 74 to 80 ns |
| One city's table, with the cell computed in the same loop | 69 MiB | 69 MiB | 266 ns |
| **The same, with the table read in a pass of its own** | 69 MiB | 69 MiB | 82 ns (58 at scale 1) |

Computing the cell beside the look-up kept the cache misses from overlapping. These are single runs on a busy machine. Up to scale 1, every shape's events and checked cells hashed the same before and after.

Giving each city its own set of zones would have been simpler, but there are only 73 sets, so a cluster could have taken just three runs at scale 20. Cities share zones instead, and a run takes another set for each 30M cells.

`--steps` couldn't serve as a ramp: it leaves the reads alone, its steps are measured, and the settling before it runs at the full rate. So `--ramp` comes before the settling.

## What the product gave

These are from a shared machine, with only three cores for the nodes and the benchmark together. They show that each scenario works, and are not the gates at their real size. Every recount that is listed was right.

| run | result |
|---|---|
| `--scenario slow-hosts --node-cores A,B --scale 0.02 --reads 4 --duration 20s`: three nodes on each core, of which the neighbour took 44% | **Missed.** Of 40,413 reads, 81 failed and 106 were partial, after 1,447 refusals. Over 1% of wide reads failed. The busiest node used 0.15 of a core. |
| `--scenario flood --node-cores A --read-via http --scale 0.03 --excess 10 --fault-for 10s`: 80% busy before | 99.8% of events were acknowledged in time. Of 7,232 reads a second, 380 were answered, which is half as many as before the flood. Watermarks were up to 3.4 s old. |
| The same at `--scale 0.08 --reads 0.5 --excess 3,10`, where half of the reads failed even before | Events in time fell to 55% at three times, did not recover between the floods, and were 14% at ten times. It was stopped before its recount. |
| `--scenario growth --node-cores A --join-cores B --join 6 --scale 0.03` | The six nodes carried their share after 15.9 s, and the longest pause was 1.0 s. The 45 nodes of the gate have not been tried. |
