# USER-102: A replay older than the age limit couldn't be finished

**Found** by the check that followed the guides as a user.

**How it showed.** The repeat failed at line 2, and 255 of 400 events counted.

**Cause.** Only a named source went on past mistimed events.

**Fix.** Every run goes on. The cluster can't say whether it once stored an event that is now too old, so without dead letters the run still fails at its end, and says that.

**Cost.** 16 bytes of memory for each refused record.

**Test.** `TestSendsAdviceFinishesAFileAndCountsNothingTwice`, which runs the printed command and recounts.
