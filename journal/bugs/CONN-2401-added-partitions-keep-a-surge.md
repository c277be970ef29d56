# CONN-2401: Added partitions leave a surge in the sink's topic

Found by a check of the clients and connectors at fd0a910b, on a real broker. 263c8dce has it too.

**How it shows.** A compacted topic grew from two partitions to four while ten cells surged, and a cap of 1.0 followed. For eight cells the last record of their former partition was still a surge, with no warning.
Compaction keeps that record, so a consumer that loads the topic as a table can end on it. With four partitions from the start, none was left.

**Cause.** kafka/writer.go hashes a key over the present partitions, and the sink doesn't note which partition has a key's earlier records.

**Fix.** A key stays in the partition of its latest record, which the sink learns as it reads the topic at its start. Only a new key is hashed. Tombstones in the former partition were not tried: a consumer may read one after the new price.

**Test.** `TestAKeyStaysInItsPartition`.

**Cost.** A map entry for each key, and in a grown topic a key's hash no longer gives its partition. What an earlier release left behind stays. Two sinks of one topic may disagree on a key that is first written while only one has noticed the new partitions; each goes on writing to its own.
