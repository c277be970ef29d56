# USER-101: One old row made send store part of a file

**Found** by the check that followed the guides as a user.

**How it showed.** About 15,900 of 20,000 rows were stored, and the advice to leave the row out counted them twice.

**Cause.** The check didn't hold the times against the cluster's limits, the first refusal ended the run, and the cluster's advice was passed on.

**Fix.** A file that isn't begun is refused for its times before anything is sent. Once it is begun, a refusal costs only its record. The printed command has the file's source, so that mending the file renames nothing. The advice to replay is gone, as a replay counts again.

**Cost.** Two more calls before the first batch.

**Test.** `TestSendsAdviceFinishesAFileAndCountsNothingTwice`, which runs the printed command and recounts.
