# PROM-6: The disks from before a rebuild acknowledge events and caps

**Open.** Found at 03d6772.

**How it shows.** A region is rebuilt, and later all its nodes start on the old disks. They acknowledge events until they hear the twin, and caps even while status says that the twin refuses them. The rebuild that status asks for drops both.

**Cause.** Orders for caps and the policy don't look at the log's pairing. A rebuild of a refused log needs empty disks, and ships nothing first.

**Fixed in part.** A log that its twin has refused now takes no caps, liftings or policies: `TestARegionThatItsTwinRefusesAcknowledgesNoCap`.
Until it hears the twin it can't know, and to refuse everything then would stop every region that restarts in a cut.

**To try.** The rebuild should ship what such logs took since they started. The twin would have to take `Reshipped` spans from an incarnation that it has replaced.

**Shown by** `TestACapThatDisksFromBeforeARebuildAcknowledgedIsKept` in internal/harness/sim. On real processes, the scenario `old_disks_after_rebuild` of test/promises.
