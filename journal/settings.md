# Settings

## The problem

At c3c671e the resolution and the price rule were flags of each node, outside the fingerprint that nodes compare. A trial restarted one node with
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

## Caps and the policy

They must be writable in both regions in a cut, and a multiplier whose watermark has passed a cap's commit time must obey it.

| how they travel | why not, or why |
|---|---|
| In every log shard, as zones are | A cap would have four commit times, and could be half set |
| As operations among the events | A range that starts from a checkpoint needs the state anyway, and so does a rebuilt twin. After an override, operations that were lost are not shipped again. A cap would also wait behind a backlog |
| As a state that merges, in log shard 0 | Chosen |

Every shipment carries what the twin's digest shows it to lack, and every answer to a pull what the node lacks. Neither can therefore pass a commit time without the changes before it, and there is
no second path to keep in step with the first. A register remembers its last 64 merges, so a change costs its own size, and only a stranger or a concurrent change costs the whole.

A node's copy takes the log's word instead of merging. Had it merged, a cap that an override lost would have stayed in force on that node, unlisted, with nothing to lift.

A lifted cap is kept as its own tombstone. Dropping the oldest would let a twin that missed the lifting bring the cap back, so the register holds a horizon instead: a time, and the few caps from before it that still count.

A policy's version is its commit time, doubled, plus its region. A counter would have been easier to read, but would be used twice after a region loses entries, and would let the earlier of two concurrent policies win.

A cap runs out by the log's time and not by the publisher's clock, since a clock that jumped ahead would end it early.

Finding a cell's rule and cap took 174 ns with a map lookup for each resolution, for a thousand rules and a thousand caps over six resolutions. That is done for each cell that changes, in a job that costs about 1 µs an event.
A trie over H3's digits takes 33 ns. At a tenth of the standard load, a thousand of each were set and lifted four times on a busy machine. The nodes used 0.98, 1.08, 1.12 and 1.13 cores with them, and
just before 0.96, 1.07, 1.09 and 1.05: 3.5% more on average, while the windows were still filling. Setting them took 2 to 4 s.

## What chaos found

With an operator in each region, seed 2 broke `policy_broken` after an `abandon`: a stream gave 2.2 under a fresh watermark, four seconds after a `max` of 2.0. A rebuild renews every zone's term, and the west's claim
for the zones at home there also covered one that had been moved to the east. It restated that zone's quotes under the step's watermark, though it had not looked at them. Such quotes are now carried, and not given out.

Seed 11 flipped a bit in the name of a setting that was empty, and so outside the fingerprint. The node took it for a later release's and refused to start. An unknown setting now counts only if it has a value.
