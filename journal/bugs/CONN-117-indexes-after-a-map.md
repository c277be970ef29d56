# CONN-117: A map shifted the indexes of nested messages

**Found** by the check of the connectors on a real broker. 20 requests counted as drivers.

**Cause.** Serializers number nested messages in two ways. Confluent's for Python (2.17.0) counts the entry that the compiler adds for a map; one that goes by the schema's text doesn't. If the registry gives a text with `map<…>`, Python's record of one message is, byte for byte, the other's record of the next.
Version 4 always counted the entry. Version 5 never did unless told, and so misread Python's records. Confluent's serializer for Java, and its registry, were not at hand.

**Fix.** The reader follows the indexes both ways. If they name one message, or only one way names any, it reads that. Otherwise the source exits until `--count-map-entries` is true or false. The same holds in a topic that version 4 began, which stops likewise at an enum's default.

**Rejected.** To stop at every message after a map would stop at the commonest case too, the first nested message, whose index can't be a map's entry.

**Tests.** `TestANestedMessageAfterAMapIsNeverTakenForItsNeighbour`, `TestPythonsSerializerIsReadAfterAMap` with that serializer's bytes, and `TestAKafkaSourceStopsWhereItMightMiscount`.
