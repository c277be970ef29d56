# LOG-1: one rebatched resend stops a region's logs (also SEC-1)

**Fixed.**

**How it showed.** In a cut, a sender gave the other region in large batches what it had first sent in small ones. After the heal each leader of the log in turn hung in the merge and was deposed, also after a restart.

**Cause.** Each of the twin's batches was compared with its first copies by itself, so once those outgrew the cache, every batch read the same entries again. All of that was one step of the leader's, and its successor began at the same place.

**Fix.** A `study` (log/replication/comparison.go) first looks up all spans of the twin's entry, and then compares them in the order of our log, which is read once. It stops when it has used `Tuning.StepWork`, and goes on in the next entry;
the twin's entry is merged when it is complete. So a shape that is costly delays the watermark, and not the log, as did [LOG-10](LOG-10-scattered-resends-slow-the-merge.md).
Nothing stored has changed. A region that was stuck at 03d6772 drained 10 s after it alone was upgraded, and both regions counted each event once.

Our own events are accepted meanwhile. Only one that shares a seq with the entry under study would spoil it, so that one is refused as `unavailable` for those moments, and any other way of logging it starts the study over.
That check first searched a dedupe table, whose work nobody counted: 50,000 events between those of the twin's entry made one step 47 times `StepWork`. It now asks a set of bits (seqs.go).

**Cost.** That refusal. A merge that needs more than about 20 ms of comparing takes several entries.

**Tests.** In log/shard: `TestMergingARebatchedResendReadsTheLogOnce`, `TestMergingManyRebatchedResendsIsCheap`, `TestEventsAreTakenWhileTheTwinsEntryIsStudied`, `TestWhatIsTakenDuringAStudyIsCheckedAgainstItCheaply`, `TestShortStepsChangeNoCount`.
