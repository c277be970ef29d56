# CONN-103: A sink didn't fill a topic that was made again

**Found** by the check of the connectors on a real broker.

**How it showed.** The new topic lacked a cell at 5.0.

**Cause.** One write put an old cursor there.

**Fix.** See [the design](../sink-by-topic.md).

**Cost.** A start reads the whole history.

**Test.** `TestTheSinkGoesByItsTopic`.
