# CONN-105: A topic that was made again wasn't read from its start

**Found** by the check of the connectors on a real broker.

**How it showed.** Its first 20 records were passed over in silence.

**Cause.** Kafka deletes offsets with their topic.

**Fix.** The cluster keeps a claim that the topic has been read. A claim lapses once no source has run for --max-age. A trace in a group's offset of the dead-letter topic then stands in.
Kafka expired that after a week, so it is now committed with a retention of a century, which versions 2 to 4 of that request can ask for. A lasting record in the cluster was the other way, and needs a new stored format.

**Cost.** Two reserved pages for each topic, and a group that stays until it is deleted. After that, or the deletion of the dead-letter topic, a stop of a week makes the next start a first one.

**Test.** `TestMissingOffsetsAreNoFirstStart`.

`TestFromDoesNotApplyAgainAfterAWeeksStop` failed without the longer retention. As a marked test it deleted every group; it now deletes those that Kafka would.
`TestKafkaKeepsATopicsTraceBeyondItsOffsetsRetention` shows that a real broker keeps it, across a restart. It needs `TWINSURGE_SLOW=1`.
