# Settings

## The problem

At c3c671e the resolution and the price rule were flags of each node, outside the fingerprint that nodes compare. A review restarted one node with
`--price-max 2 --resolution 8`: equal cells read 2.0 and 5.0, an honest resend got `identity_reused`, and status said healthy.
The settings that were compared had to be repeated on every command line, and a refusal didn't say which one differed.

## Fixed settings

| where to keep them | why not, or why |
|---|---|
| etcd, or the plan | Both may be lost at no cost but time, and settings may not |
| The log | A node must know the number of shards before it can open one |
| A file on every node, and a call to compare them | Chosen. Any node that has run is enough to tell a newcomer, in either region |

A newcomer could have asked before starting anything. But then the founders of a new cluster, and a wiped node whose seeds are all gone, would need a second way to
find each other, and would have no status while they waited. So it starts its servers on what its flags say, with no actor running, and starts again inside the process if it learns better.

The settings become fixed when a planner accepts the node's report, not when it starts. That is what lets an operator mend a slip by changing the flag, and it covers the
directories of c3c671e, whose nodes may well disagree: the odd one is refused before it serves.

`--price-max` and its kin could have seeded the first live policy. A restart with the old flag would then either be refused after every change of policy, or be ignored in silence.
They are fixed instead, as the default that a policy's rules start from.

The fingerprint is in the file's name. `flipped_bits` damages every file at the top of a data directory, and a node that can't tell damaged settings from none might replay its log under a shorter age limit.
