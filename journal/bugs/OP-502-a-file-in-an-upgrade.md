# OP-502: A file counted twice if it was repeated half way through the upgrade

**Found** by a check of the upgrade on real processes.

**How it showed.** Version 4 gave it to the old region, and this version to the new. 200 of 100 counted.

**Cause.** Finding nothing in a cut was taken to mean that version 4 had not begun it.

**Fix.** A list of batches has `twin_awaits_upgrade`. While that holds, files get version 4's reading; afterwards `send` waits while a backlog crosses. To refuse such files in every cut was rejected, as clusters that version 4 never ran would pay for it.

**Cost.** Up to 2 s at the start in a cut.

**Test.** `TestWhatVersion4BeganIsFinishedUnderItsReading`.

**The rest**, a cut between upgraded regions with each version's `send` on one side, has the fix of [CONN-606](CONN-606-a-file-gains-an-identity-in-a-cut.md). A file in which the readings do differ is in no plain way, and gets a claim at which version 4 refuses it.
`TestAFileIsSentInOneWayThoughTheRegionsAreCutOff` has both orders, by places and by fields, and failed without that.
