# USER-118: One corrected record stopped send part way

**Found** by the check that followed the guides as a user.

**How it showed.** 60,000 of 300,000 trips were stored, with no dead letter.

**Cause.** Any refusal but one for age ended the run, and only the check wrote letters.

**Fix.** A batch with a reused identity is sent again record by record. A last pass over the file writes a letter for each refused line. Two rivals within a file are treated alike.

**Cost.** Up to 4,096 small batches for each batch that holds such a record.

**Test.** `TestSendsAdviceFinishesAFileAndCountsNothingTwice`, which runs the printed command and recounts.
