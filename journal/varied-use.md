# Varying the use

**The problem.** The simulator's random seeds had one rule for all cells, no product, no cap, one resolution, and disks and links that were never worse than slow or cut. `chaos` already drew policies, caps, products, signals, areas and mirrors.

| option | |
|---|---|
| Draw the new things in every seed | Not taken. Every seed that a bug's file names would tell another story |
| **A band of seeds, from 250000000** | Taken, as for added logs and passive standbys, with which it combines. CI runs 50 |

Those seeds have two products, one of four resolutions, caps and rules that differ within a range and reach their limits, hung disks and thin links. Each cap, lifting and policy is sent three times, up to 20 s apart.
`audit.Steering` holds each price to its own cell's rule and caps, and a late copy to the first answer.

**Wrong guesses.** The judge first knew only the clients' cells, but smoothing prices their neighbours too. It then blamed prices that name a lifted cap, but one that is still right keeps its cap's name under a later watermark. Only new publications are held to that.
Quotes out of order were planted for these seeds, which had not caught them after a minute. A package's test does at once.

**Planted.** Ten bugs: a call for another cluster, a late order, a late policy, another product's rule, quotes out of order, an unconfirmed stream, an unreadable step, no scrub, an uncommitted listing, and no digests. The two that seeds catch fall to the first and second.

**A second cluster.** `chaos` names its cluster in every call, and draws `other_cluster`, which gives a dead node's addresses to a node of a second one. That takes six more processes, so a short run has it only if it is named.
The simulator has neither addresses nor the mesh that tells clusters apart. A second cluster of one node in each region was tried first, and is never founded.

**Not drawn yet.** Late copies of other orders have only scripted tests. `chaos` has no other resolutions, and no scan by cursor. The simulator has no streams or mirrors.

## The runs

1,200 varied seeds passed, 200 of them with added logs or passive standbys. Real clusters ran up to two at a time on three cores, beside builds, at loads of 20 to 270.

| run | result |
|---|---|
| `chaos` with `kill`, `freeze`, `slow_disk` (twice), `power_loss`, `clock_jump` or `thin_link` | No violation |
| `chaos` with all faults, three times | Two passed. One had `stale` and `paused` in calm, in the same seconds as the cluster beside it, which had had no fault yet |
| That cluster, then with lone `kill`, `freeze` and `hung_disk` | Five rounds of six held. As a killed node caught up, others' answers were partial, at a load of 215. **That was not traced** |
| A first `hung_disk` | `spread`, about when a sync ended that had outslept the fault. A hang can now be taken back |
| `chaos` with a witness, twice | Passed |
| test/outside, three times | No breach of safety. One passed, and two had late answers |
| test/promises: `dead_region`, `false_takeover`, `abandon_under_load`, `backup` | Held |

After the second narrowing, 1,000 seeds from 257200000 and 500 from 1257300000 passed, of which 2 used `lost_order`. Real clusters had four cores.

| run | result |
|---|---|
| `chaos` alone: all faults; a witness; takeovers and losses; one node's faults | No violation |
| Four of `chaos` at once, with a build | All stuck, with syncs of over 500 ms, and one had `stale`, `spread` and `paused`. No wrong answer. One takes about three cores |
| `other_cluster`, twice | No wrong answer. Three were drawn for one round and missed, so it now claims the round's copies |
| test/outside alone | Passed |
| test/outside beside test/promises, twice | Late answers, and once [JUDGE-1501](bugs/JUDGE-1501-a-restated-price-taken-for-a-new-one.md) |
| test/promises: `abandon_under_load`, `backup`, `clock_steps` | Held |
