# A mark in memory proves a disk

**The problem.** Under [the restart rule](restart-rule.md) no restarted replica is trusted, since its disk may be an old copy. So two crashes stopped a log until all three nodes were back
([PROM-11](bugs/PROM-11-two-crash-and-one-returns.md)). And once a restarted log must wait for its twin, a crash of a region's processes in a cut would stop it too.
PROM-11's proof that nothing could be done assumed that a machine has only its disk. It also has memory, which no restore of a disk touches.

**What was built.** `internal/log/quorum/mark.go` and `life.go`, over `internal/platform/volatile`. [The format](../docs/formats/marks.md) has the layout.

## Choices

| question | chosen | rejected, and why |
|---|---|---|
| How a mark is written | A store to a mapped file on tmpfs: 378 to 433 ns in three runs of `BenchmarkMark` on a busy machine, with no allocation, once for each fsync | `pwrite`, not measured. It can fail, and a replica must never reply beside an outdated mark, so it needs an error path on every flush. |
| What a marked replica may do | Speak for its old Raft ID in the election that breaks a tie | Take its old ID again. Raft's vote isn't stored, and a clone would vote twice. |
| How exactly the disk must match | It holds the marked entry, and has the same term, lineage and floor. It may hold later entries. | Ending at that entry: a SIGKILL under load often falls between a write and its mark. Any log that is "not behind", as in the first trial: another history with a later term passes. |
| Whether an ID that has pledged still counts | No | Yes, which would let a failed election be retried without the third node. `PLEDGED_MARK` in `models/restart.pml` loses an entry through one old disk. |
| The file's name | The cluster's and the node's | The data directory's path. A node that ran on a second directory would leave the first one's marks valid. |
| Where "this is a new life" is kept | In the winner's first roster entry, and in snapshots | An argument of `Machine.Lead`. The winner can die before its machine commits anything, and Raft's next leader would take the life for unbroken. |
| How a frozen region finds out | A voter that has heard no quorum for 30 s gives up its Raft ID, as if it had crashed | A flag in each message. What queued up before the freeze would arrive after it, and say that all was well. |

With the last choice only a unanimous election can begin a life, so the verdict is made in one function, `lifeAfter`.

## Costs

- Every roster is committed twice, and snapshots keep the roster before. Until a later entry has told the disks so, which takes about 100 ms, marks can't do without a silent node.
- If an election fails after its pledges, those replicas speak for no ID, and the log waits for all, as it used to.
- **A step of the time of day by 30 s or more forward looks like a paused machine.** On one node it costs what a restart of its replicas does. On most nodes at once it begins a new life.
- An election waits one whole survey, 150 to 300 ms, for a silent node. That node may hold an override, and must have the time to say so.

## Checked

`models/restart.pml` holds with `MARKS`: 1.9 million states, 1.1 million from `C_TWICE`, and 8.8 million with `MOVES`. Its three new variants fail, as they must. It leaves out lives, overrides and marks among five voters.
A planted mark that proves any disk is caught by the simulator's script of the hard case at once. Random seeds had not caught it after 170 s on a busy machine.

## Wrong guesses

- The first trial forgot that a trim drops the roster before the last. No mark would have counted in a log older than 20 s. `TestMarksCountOnceTheRostersAreTrimmedAway` covers it.
- Widening the tie also let it reach the rule that a lone voter's restart is a further override, and so override a log with no operator. `breakTie` now refuses that case, and a lone voter with a mark needs no override.
