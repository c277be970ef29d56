# EDGE-10: A Kafka source whose topic is made anew reads nothing

**Open.** Found at 03d6772.

**How it shows.** It logs `UNKNOWN_TOPIC_ID` every 5 s and never exits, though the guide says that it stops. Its lag metric doesn't rise.

**Cause.** The source only logs the errors of a fetch, and the library never takes up a new topic ID by itself.

**Tried.** Nothing yet.

**To try.** Exit on that error, and on any that can't be retried, with the advice about `--source-prefix`.

**Shown by** `TestASourceWhoseTopicIsMadeAnewReadsItOrStops` in test.
