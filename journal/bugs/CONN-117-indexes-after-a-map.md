# CONN-117: A map shifted the indexes of nested messages

**Found** by the check of the connectors on a real broker.

**How it showed.** 20 requests counted as drivers.

**Cause.** The compiler's entry for a map was numbered.

**Fix.** Only messages that the schema spells out are, and a spelt-out entry now parses. No real serializer was tried: one that counts by descriptor, with a registry that hides the entry, would now be misread.

**Cost.** A topic that version 4 began keeps the old numbering, and the old enum defaults, until its identities are changed: its stored events may not change. `TestATopicThatVersion4BeganKeepsItsProtobuf` shows that.

**Test.** `TestSchemasAreReadAsTheirSpecificationsSay`.
