# OP-1456: The gap of a backup or a twin of version 4 didn't grow

**Fixed. Found by** a check of [OP-601](OP-601-a-rebuilds-gap-does-not-grow.md)'s fix on real processes.

**How it showed.** A backup by 263c8dce was restored at other addresses. The old machines came back and acknowledged 10 events. 3 of 13 counted, and both gaps had ended. A version 4 twin that was rebuilt under new names showed the same.

**Cause.** Version 4 keeps no list of nodes in a log. The first list came from the plan, which had the new addresses by then.

**Fix.** A leader that finds no list makes both from the plans that its node started with, which are the disk's. A twin that tells no list is listed by its plan at each greeting (`recovery/nodes.go`).
So a restore or a rebuild in place ends its gap as before, which it would not if every gap without a list grew.

**Cost.** That of OP-601, now also for version 4's data.

**A second trigger.** A node replaces its stored plans as soon as it gets new ones. If it restarted between that and the log's first entry, no disk had the old addresses.
The conversion now copies the plans to `view.earlier` before it raises the directory's version, and a leader that finds no list goes by that copy. A directory that version 5 converted has no copy, and goes by its cached plans as before.
`TestThePlansOfVersionFourOutlastTheCache` and `TestAGapGrowsThoughTheOldPlansWereReplacedBeforeTheLogHadALeader` fail without that.

**Tests.** `TestALogWithoutListsGoesByThePlansOnItsDisks` and `TestATwinOfVersionFourIsListedByItsPlan` fail without the fix. The first script passes, and the same restore in place ends both gaps.
