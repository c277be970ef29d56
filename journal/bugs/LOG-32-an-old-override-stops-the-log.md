# LOG-32: a disk from a forgotten override stopped the log at the next restart

**How it showed.** The first reproduction of LOG-9 passed at cd4a5653, and failed at 5664e268. The old disk returned, and another node restarted. No log was deleted, but the region then had no leader,
and 10 events that it had acknowledged in a cut didn't reach the twin until that node was started on an empty directory.

**Cause.** Such a disk used to set its log aside and rejoin. The fix of [LOG-21](LOG-21-left-over-override-waits-for-ever.md) had it wait for an operator, as it may have the only copy of what it acknowledged.
It did so even with nothing to lose, and the log had two voters of three. That fix also had `TestAnOldDiskFromAnOverrideDoesNotWipeTheLog` empty the disk, which hid this.

**Fix.** It sets its log aside and rejoins as before (`outlivedBy` in internal/log/quorum/rivals.go), but only if its own log shows that the twin had confirmed every entry with events, prices, caps or a policy (`dispensable`).
Entries that it has not applied count too, as a sole voter acknowledges before its disk records the commit. A step with no quote doesn't, as every range makes a claim after an override. A damaged log shows nothing, and stays. `models/lineage.pml` has the rule, and fails without the condition (`OUTLIVED`).

**Cost.** None beyond LOG-21's, which stays for a disk with anything unconfirmed. That is usual if its node was killed under load. Status then names two histories from the moment that it returns,
and the log waits if another replica restarts before an operator has chosen. That breaks no promise: two of its three replicas have then failed, nothing is lost, and status gives the next step.
To abandon the earlier side once more keeps the events of both, since it then hands its own over ([LOG-31](LOG-31-abandoned-nodes-elect-a-second-leader.md)).
The disk also waits if its node has no vote in the running log ([LOG-34](LOG-34-a-survivor-joins-the-abandoned-log.md)), or if an earlier release leads that.

A confirmation doesn't count once the running log says that the twin has been rebuilt from it since (`Ancestry.twin_rebuilt_at`). Otherwise it is taken as final.
If the twin loses it in another way, as by a restore, or only after the disk has rejoined, and this region has not been rebuilt by then, the files that are set aside have the last copy, and status doesn't name them. That takes the loss of a whole region on top of a lost disk in the other.
It breaks no promise. From the heal of the link, status says that this region has lost events which the twin holds, and asks for it to be rebuilt. Until then the twin's logs are the only ones that have them, and a region that loses every disk, or is restored, gives up what only it held.

**Tests.** In internal/log/shard, `TestALogOutlastsARestartBesideAnOldDiskFromAnOverride`, `TestAnOldDiskFromAnOverrideRejoinsIfAllThatItTookHasCrossed`, and `TestAnOldDiskFromAnOverrideDoesNotWipeTheLog` as it first was.
`TestAnOldDiskFromAnOverrideKeepsWhatNeverCrossed` fails if either half of the condition is taken out. `TestAnOldDiskFromAnOverrideKeepsWhatARebuiltTwinHadConfirmed` and `TestAnOldDiskFromAnOverrideInheritsTheLogOnASecondAbandon` show the rest.

**Since then** [admission](../lives.md) has replaced this repair. The tests are now `TestAnOldDiskFromAnOverrideHandsOverItsEventsOnASecondAbandon` and its neighbours.

**Since then** a replica [hands its events over with no leader](../handing-over.md), and status names the files that no log takes.
