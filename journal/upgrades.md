# Upgrading a region at a time

**The problem.** Rolling upgrades from version 2 cost 35 gates in 26 files, most of them in recovery code, and a new cluster spent its first second at version 2, with those safeguards off.
Dormant logs would have needed as many again, and the old repairs kept beside them. So old and new nodes no longer work together, and only stored data must carry over.

## Keeping two releases apart

| option | outcome |
|---|---|
| Raise the version in the plan | An old node that sees such a plan exits, so the first new region would have stopped the old one. |
| Another badge or fingerprint | 49e901c7 refuses a badge only once its cluster has a name. Earlier releases and every witness check none, and forwarded price reads check no fingerprint. |
| A preamble on each connection | Not built. It comes before TLS, and gives an old `status` nothing to show. |
| **The version in every path** | Chosen. No release needs to know about it to refuse it. |

A node of 49e901c7 counts each answer from its seeds as a vote on whether its own directory is the right one. By that code, three new twins would outvote a region with one node down.
So an old caller gets no answer at all. It learns the reason from the new nodes' calls, whose badge has the version where the node's name goes. Its advice beside that line is wrong, and can't be changed.

An old witness sees the first region's stop as a death, and has the other take its zones over. The new region can't hear that, so `region resume` would give them two owners. Hence the guide stops the witness first.
With the witness left running and no `resume`, the zones went home once both regions were new.

## Stored data

The plan was to turn every reader of an old format into a conversion. Most read log entries, which replicas share by term and index. A node that rewrote them would have to get exactly what its peers get from other snapshots, and would copy a cut's whole backlog.
That would remove a few dozen lines, so they stay; docs/formats/README.md lists them.

The committed directories found one fault, which dates from 03d6772. A cached plan's hash covers a field that only version 1 had, so that plan was taken as damaged. The region made a new one, and forgot its twin and its removed nodes.
The old test started both regions at once, and never noticed. The plan is now converted.

The survivor of an override refuses conversion too, though its own log is sound. Otherwise it could be upgraded first, and the other region could then neither finish its repair nor be converted.
Left over: in a cut the survivor may not know of the override, and in a large region only the nodes that hold the log refuse. The guide's first step covers both.

The directories were written with clocks 100 days back. One test sets the nodes' clocks to the moment after, so that windows, prices and history can be compared on any day; another uses the real time.

## Reservations stay

They keep the `send` of versions 1 and 2 from a file that a later one has sent, and were to go with those versions. But 49e901c7 documents them, and its `send` sets `reserved` on every batch.
Stored ones must be passed over in any case, and without them the fixed half of [EDGE-14](bugs/EDGE-14-file-sent-by-two-releases.md) would return.

## Trials

The `upgrade` scenarios of test/promises, with the real old programs. Each judged 2,300 to 2,800 batches and about 41,000 multipliers, with windows and history.

| from | seconds without acks, east and west | verdict |
|---|---|---|
| 49e901c7, the old region restarted half way | 7, 8 | held |
| 49e901c7, with a witness | 9, 7 | held |
| 03d6772, all in a cut | 8, 3 | held, but for a wrong demand of the scenario: that status name a version which it can't hear |
| 49e901c7, all in a cut, with that demand mended | | held |
| c3c671e | 8, 8 | held, with that release's excuses for prices that it never stored |
