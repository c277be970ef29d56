# CONN-110: A sink took one zone's cursor for all

**Found** by the check of the connectors on a real broker.

**How it showed.** A third of another zone's publications were missing.

**Cause.** A cursor doesn't name its filter.

**Fix.** See [the design](../sink-by-topic.md).

**Cost.** A start reads the whole history.

**Test.** `TestTheSinkGoesByItsTopic`.
