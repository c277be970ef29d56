# LOG-51: a range stayed down behind checkpoints of another history

**Fixed.**

**How it showed.** Seed 510017403 at 7b233bb4. After a restore, a node returned on its later disk, and a scrambled plan forgot the range's only good replica.
The listed nodes copied the later disk's checkpoint, which the log refused. Status called the range lost, and advised a rebuild from the twin, which was empty.
With that advice silenced the range never came back, and the twin's rebuild never ended.

**Cause.** A refused checkpoint rules out every earlier one too, and a copy that the plan doesn't list saves no later one.
The planner listed such copies again only if no listed node had a checkpoint. A keeper never loads its own, so it went on reporting the refused one.

| fix | why not, or why |
|---|---|
| Only silence status while an unlisted copy runs | Tried: the seed was then stuck |
| Fetch earlier checkpoints after a refusal | The refusal may be a stale log replica's, and the later checkpoint the last good one |
| List the copy as a keeper | It would fetch the later checkpoint over its own |
| **List it as a replica, once a replica reports its checkpoint lost and none serves** | Chosen. It loads its own checkpoint, and saves past the refused one. Status waits for that attempt |

**What is left.** A good copy that the plan makes a keeper can still fetch the later checkpoint over its own. Status is then right that no node has one, and the restore must be done again: [LOG-57](LOG-57-keepers-copy-another-historys-checkpoint.md).

**Cost.** None was recorded.

**Test.** `TestAForgottenCopyOfARangeReplacesThoseOfAnotherHistory` in internal/harness/sim failed before, with active and with passive standbys.
