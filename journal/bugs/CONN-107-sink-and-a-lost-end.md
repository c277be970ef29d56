# CONN-107: A sink didn't notice that its topic had lost its end

**Found** by the check of the connectors on a real broker.

**How it showed.** The topic kept 5.0 for a cell at 1.0.

**Cause.** Offsets were ignored.

**Fix.** See [the design](../sink-by-topic.md).

**Cost.** One question to the brokers every 5 s.

**Test.** `TestTheSinkGoesByItsTopic`.
