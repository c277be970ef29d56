# CONN-117: A map shifted the indexes of nested messages

**Found** by the check of the connectors on a real broker.

**How it showed.** 20 requests counted as drivers.

**Cause.** The compiler's entry for a map was numbered.

**Fix.** Only messages that the schema spells out are, and a spelt-out entry now parses.

**Cost.** A topic that version 4 began keeps the old numbering, and the old enum defaults, until its identities are changed: its stored events may not change. `TestATopicThatVersion4BeganKeepsItsProtobuf` shows that.

**Test.** `TestSchemasAreReadAsTheirSpecificationsSay`.

**A real serializer.** Confluent's for Python (2.17.0) counts by descriptor, with the entry, and registers that descriptor. Its records are read rightly if the registry gives back that, or a text that spells the entry out. Confluent's for Java, and its registry, were not at hand.

**What is left has a marked test.** If the registry gives a text with `map<…>`, Python's record of one nested message is, byte for byte, the record that a serializer which counts by text writes for the next. No reader can tell them apart.
To refuse both would refuse the records that first showed this bug, which follow the registry's schema. So the text decides, unless `--count-map-entries` is given. That serializer's last nested message is a dead letter that names the flag.
`TestPythonsSerializerIsReadAfterAMap` has its bytes, and `TestPythonsSerializerIsNotMisreadUnderASchemasText` is marked.
