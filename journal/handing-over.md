# What a disk must hand over before it gives anything up

## What was built

A node reads the logs that it has set aside, and resends each event to the admitted leader of the region that accepted it (internal/log/debt). The leader drops what it has by identity, so this needs no election, no rebuild and no new kind of entry.
A replica that is stranded in another history sets its files aside at once, and gives way when they are taken. No replica retires while it is sending them. A log whose twin has lost events stops trimming, and sets its files aside when it starts over.

| tried | result |
|---|---|
| Give way at once, and pay later | Six tests failed. A replica now waits for its receipts |
| Take any log from before a rebuild | It undid restores, and counted events twice in strayed ranges ([LOG-701](bugs/LOG-701-set-aside-logs-undo-a-restore.md)) |

## What is left

[`region take-back`](bugs/LOG-18-disks-away-past-the-age-limit.md#the-fix) sends the events that are too old, or from before a rebuild or a restore. It leaves those of a time that the log's bounded outline of identities no longer covers. For those, LOG-18's proof that they can't be told from resends still holds.

The rules are in [models/handover.pml](../models/handover.pml). Its first draft had no clock, so five of its nine safeguards could be taken out unnoticed.

## The first design

It is kept for its reasons. The bugs' own files say what was built for gaps, `init`, marks and declarations.

| bug | what happens |
|---|---|
| LEAD-106 | An abandoned replica with no leader gives way without a look at what it acknowledged |
| [LOG-41](bugs/LOG-41-an-abandoned-node-returns-first.md), [LOG-21](bugs/LOG-21-left-over-override-waits-for-ever.md) | Events stay on replicas that can't elect a leader |
| REC-6 | A rebuild hands back the region's own events, and drops those that it holds of the twin's |
| [LOG-18](bugs/LOG-18-disks-away-past-the-age-limit.md), [LOG-32](bugs/LOG-32-an-old-override-stops-the-log.md) | The last copy is in `*.astray`, which status doesn't name and nothing reads |
| [LOG-35](bugs/LOG-35-two-logs-before-they-meet.md), [ROW-7](bugs/ROW-7-abandon-beside-a-running-log.md) | Whole reads lack what abandoned nodes go on acknowledging |
| [STATE-1](bugs/STATE-1-boot-without-volumes.md), REC-7, REC-10 | A second `init`; a machine restored with its memory; a lost declaration |

## One function decides

Today `Group.dispensable` guards two of the eight paths to `giveWay`, and a rebuild has its own test in `recovery/drain.go`.
`Group.wipe` and the entry that starts a log over should both ask one function, `Shard.owed`, for the entries that have events or caps and that no other log is known to have.
It counts an entry as had if the twin's *present* life has confirmed it, if the prevailing history shares it, or if a receipt (below) covers it. A declared gap doesn't count.

If nothing is owed, the log goes. Otherwise its files are set aside first, and the debt goes with them. So a replica never has to wait to rejoin, which is what has left logs stuck: it joins at once, and pays from the files.
Asking `dispensable` on LEAD-106's path too would be one line, but trades the loss for a replica that waits for an operator, whose cure is to empty it.

## Stored: a log that is set aside

The files `NAME.TERM-INDEX.astray` stay as they are, and already open as a log. Beside them goes `debt.TERM-INDEX.astray`, replaced in one step, with a checksum:

    message Debt {
      uint32 region = 1;               // whose log it was
      uint64 incarnation = 2;
      fixed64 life = 3;
      int64 own_after = 4;             // its own entries are owed after this commit time
      int64 twin_after = 5;            // and the twin's, after this one of the twin's
      fixed64 paid_to = 6;             // the life that has given receipts; another starts again
      uint64 paid_through = 7;         // an index
      uint64 left_out = 8;             // events that the receiver could not judge
    }

Files from version 4 have no such record, and are taken to owe all after their `twin_saw`. The files are deleted once all is paid and nothing is left out, and the receiver's twin has merged that.

## Messages: any replica to any leader

    message Handover { fixed64 id = 1; Debt debt = 2; uint64 through = 3; repeated shard.Shipped own = 4; repeated shard.Shipped twins = 5;
                       register.Records register = 6; register.Numbers numbers = 7; bool despite_age = 8; }
    message HandoverReceipt { fixed64 id = 1; fixed64 life = 2; uint64 left_out = 3; int64 commit = 4; int64 twin_merged = 5; }

It goes to the twin's leader, which takes `own` as it takes salvage today (`recovery/twintail.go`). It needs no leader at the sender, because the receiver drops what it has by identity. So several replicas may send the same, and uncommitted entries may go too: an unanswered send may count once.
`twins` is new. The receiver logs those as its own region's events, so its `Entry` needs `bytes restored`, which is fed and shipped like `accepted` but acknowledges nothing. That mends REC-6, if the drain before a rebuild sends it, and a log that knows of a loss in its twin stops trimming.

Events older than the receiver's horizon are left out, since they [can't be told from resends](bugs/LOG-18-disks-away-past-the-age-limit.md). `ShardStatus.set_aside` lists each debt's node, name, events and times.
`twinsurge log send NODE NAME` sets `despite_age`, on the operator's word that nobody resent them.

## Stored: a gap with no end

**Built**, with some changes: see [LOG-35](bugs/LOG-35-two-logs-before-they-meet.md#nodes-that-were-only-cut-off).

A gap's end is the override's first commit time, but nodes that were only cut off go on. `Gap` gets `bool open`, and `recovery.State` gets `repeated string unheard`: the abandoned nodes, if they could make a quorum of the old roster.
While that list isn't empty the gap's end is the log's watermark. A name leaves it when that node has handed over or shown an empty disk, or on a second order that says it is destroyed. The twin copies the gap from the greeting, as now.
Holding the twin's watermark [was tried](bugs/LOG-35-two-logs-before-they-meet.md), and makes every read partial for as long.

## The three others

**Built**, with some changes: see [STATE-1](bugs/STATE-1-boot-without-volumes.md#a-second-init), [REC-7](bugs/REC-7-a-machine-restored-with-its-memory.md) and [REC-10](bugs/REC-10-a-lost-declaration.md).

- **STATE-1.** With every volume unmounted, a second `init --cluster NAME` sees just what the first saw, on every node. So only something outside the data directories can tell them apart.
  `init` can keep `founded/NAME` in its user's state directory, and a node can keep the name beside its marks, which outlasts an unmount but not a reboot. Neither covers another operator after a reboot.
  For that, the loss has to be made visible: the two foundings have different incarnations, so a node that later finds the other's directory treats its logs as set aside. No new format is needed but those two empty files.
- **REC-7.** A mark should bear the machine's generation, which a hypervisor changes at a restore. A mark has room for its 16 bytes, and is not stored. Where the kernel shows none, no fix is possible: the restored machine is bit for bit one that was paused.
- **REC-10.** Every log's `recovery.State` already has the names that its leader went by, so nothing new is stored. Before log 0 opens after an override, it would send `NumbersQuery` to the other logs, as they now do to it, and declare again the names that it lacks.

Each rule goes into `models/recovery` first. All the additions are new protobuf fields or new files, so data of version 5 that lacks them opens unchanged.
