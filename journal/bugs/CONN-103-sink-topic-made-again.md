# CONN-103: A sink didn't fill a topic that was made again

**Found** by the check of the connectors on a real broker.

**How it showed.** The new topic lacked a cell at 5.0.

**Cause.** One write put an old cursor there.

**Fix.** See [the design](../sink-by-topic.md).

**Cost.** A start reads the whole history.

**Test.** `TestTheSinkGoesByItsTopic`.

**A second trigger**, from a review of the fix: the new topic had 32 of a cell's 64 publications. A sink that had not yet written made its producer after the topic was made again, so the broker took its record. The sink noticed from the offset, but that record then kept its cell's earlier ones out, as versions only rise.

**Fix.** Before each write, the sink asks for the topic's ID and its partitions' ends, and starts over if they have changed. That also covers a partition that has lost its end. It costs one more round trip to the leaders for each write, and a partition without a leader holds back the others.
Kafka has no conditional write, so a loss between that answer and the write still goes unseen until after it.

**Test.** `TestASinkWritesNothingToANewTopicBeforeItHasStartedOver` and `TestASinkWritesNothingPastALostEnd`.
