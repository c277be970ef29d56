# EDGE-10: A Kafka source whose topic was made anew read nothing

**Fixed.** Found at 03d6772.

**How it showed.** The topic was deleted and made again under a running source, which logged `UNKNOWN_TOPIC_ID` every 5 s and never exited.

**Cause.** Every error of a fetch was only logged, and the library never takes up a new topic ID.

**Fix.** At first the source exited, and asked for a new `--source-prefix`. Now [identities name the topic's ID](../kafka-identity.md), so it reads the new topic from its start.

**Cost.** A request for metadata every 5 s.

**Shown by** `TestAKafkaTopicThatIsMadeAnewCountsAnew`.
