# EDGE-10: A Kafka source whose topic was made anew read nothing

**Fixed.** Found at 03d6772.

**How it showed.** The topic was deleted and made again under a running source, which logged `UNKNOWN_TOPIC_ID` every 5 s and never exited.

**Cause.** Every error of a fetch was only logged, and the library never takes up a new topic ID.

**Fix.** After such an error the source asks for the topic's ID. If that is another than at its start, it exits, with the advice about `--source-prefix`. The error alone doesn't show it, since a broker that is behind gives the same.

**Cost.** A request for metadata after a failed fetch.

**Shown by** `TestASourceWhoseTopicIsMadeAnewStops`.
