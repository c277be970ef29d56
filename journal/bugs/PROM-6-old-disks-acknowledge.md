# PROM-6: The disks from before a rebuild acknowledge events and caps

**Open.** Found at 03d6772.

**How it shows.** A region is rebuilt, and later all its nodes start on the old disks. They acknowledge events until they hear the twin, and caps even while status says that the twin refuses them. The rebuild that status asks for drops both.

**Cause.** Orders for caps and the policy don't look at the log's pairing. A rebuild of a refused log needs empty disks, and ships nothing first.

**Tried.** Nothing yet.

**To try.** A log that its twin has refused should take no caps, liftings or policies. The rebuild should ship what such logs took since they started.

**Shown by** `TestARegionThatItsTwinRefusesAcknowledgesNoCap` in internal/harness/sim. On real processes, the scenario `old_disks_after_rebuild` of test/promises.
