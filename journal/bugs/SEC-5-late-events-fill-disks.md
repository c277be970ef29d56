# SEC-5: One sender could fill every disk of both regions

**How it showed.** Events that are just too late for the windows met no other limit. On disks of 900 MiB, one client filled 390 MB and was said to hold 4. Every client then got `disk_full`.

**Cause.** Only the bytes of the log were charged, and they are forgiven when it is trimmed, which is when they have moved into checkpoints. So the client got a third of what was left, again and again.

**Fix.** Checkpoints are a store of their own. Each node reports their size and its free disk, and a leader divides that among its clients by [the survey](SEC-7-budgets-blame-the-wrong-client.md).
A flat 9 bytes an event, as was first suggested, is three times what the standard load takes, and would have refused it. So would the third that one client gets of `disk`.
The room is that of the second fullest node, since the others carry one that alone is full.

**Cost.** One client alone gets three fifths of the room for checkpoints, and is slowed as it nears that, since a checkpoint shows its events up to 15 s late.
Two nodes that are full refuse every client, however large the region. A region goes by its own disks: a twin with smaller ones still fills first, and then holds the merge back.

**Tests.** `TestAClientIsChargedForItsEventsInTheCheckpoints` and `TestOneFullDiskAmongTheRangesRefusesNobody` in internal/log/shard.
The first now reports the checkpoints as a range would, and sends new riders. It sent the same 2,000 events again and again, which a real checkpoint combines.
It also has a case with events that are too late for the windows, and reports only every 15 s.
