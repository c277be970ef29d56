# Versions, damage, and when a new format may be written

## The problem

At c3c671e, setting byte 7 of every segment and snapshot to 02 made 9 million acknowledged events read as 0, with a healthy status. `wal.Open` took the wrong magic for
damage and deleted the files. That is right for one replica, but all six did it, and an empty group founds a new log. Data of 1fcd894 went the same way for another
reason: its state record had grown from 40 bytes to 72 with no change of version. And a flipped bit early in every replica's log lost all that followed it.

## An unknown version, or a flipped bit

| option | why not |
|---|---|
| Refuse every unknown version | One flipped bit in one header would keep a node down until a person came. `chaos` flips such bits. |
| Go by the checksum | A segment's header has none. A snapshot whose version was changed by hand fails its checksum, so the steps that showed the bug would still lose the data. |
| Give versions odd parity | 3 on every file of every node would be taken for damage. |

So a file is excused only if it is alone, one bit from a known version, and unproven by a checksum. That needs the whole directory, so the check is in `node` and not in each
store. If it excuses wrongly, the next section keeps the data.

The files' own version bytes stayed at 1, since no layout changed. The directory's version is a file's name, under the prefix `owner.`, because that is the one thing
that c3c671e refuses before it opens anything.

## A group that is all damaged

A flag for "damaged" was the first idea. Waiting only when all three have it loses entries when two do and the third is behind. Waiting when two have it stops a group
whose third replica is whole. `State.Floor` already said "this entry was committed, elect nobody who lacks it", for retired replicas, with a status and an operator's way out.
So `Open` scans past the damage for commit hints and sets that. It needs no change to the election or its model, and need not tell a torn write from damage: a hint is true either way.

What it can't see: damage to the last write or two of every replica, and files cut short at a record, which look like a crash and an old disk. The scan can also land inside a torn entry,
where a sender could have put bytes that look like a record. A false floor costs a wait for `region abandon --lost-entries`, and no data.

`TestAFlippedBitNeverHidesACommittedEntry` flips each byte of a small log in turn.

## The cluster version

It lives in the plan, though the plan is only a wish, because the plan alone knows the members of both regions. Safety comes from the disks: the version rises only after every member has
marked its directory, as in CockroachDB's two-step upgrades. A stale plan can then only delay it. A member's mark is enough to turn an older newcomer away, and the mesh turns away
an old program that comes back on an old disk with an old plan.

No release writes version 3 yet. The guide's test builds one that claims it, with `go build -overlay`, so that the program needs no hook for tests. Nothing in that build
writes anything new, so the test covers the agreement and the refusals, and not a real change of format.

The test of the upgrade from version 1 builds c3c671e from the history. A stored fixture would have been quicker, but its events would age out of the windows, and it couldn't show that the old program refuses.
