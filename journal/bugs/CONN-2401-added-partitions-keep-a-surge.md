# CONN-2401: Added partitions leave a surge in the sink's topic

**Open.** Found by a check of the clients and connectors at fd0a910b, on a real broker. 263c8dce has it too.

**How it shows.** A compacted topic grew from two partitions to four while ten cells surged, and a cap of 1.0 followed. For eight cells the last record of their former partition was still a surge, with no warning.
Compaction keeps that record, so a consumer that loads the topic as a table can end on it. With four partitions from the start, none was left.

**Cause.** kafka/writer.go hashes a key over the present partitions, and the sink doesn't note which partition has a key's earlier records. It is not fixed, and no fix has been tried.

**Test.** [Its script](../../test/openbugs/kafka/CONN-2401-added-partitions-keep-a-surge).
