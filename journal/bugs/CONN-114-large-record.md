# CONN-114: A record over 64 KiB was a dead letter

**Found** by the check of the connectors on a real broker.

**How it showed.** Trips with a long route didn't count.

**Cause.** The bound of a letter was also one of a record.

**Fix.** Only Kafka bounds a record.

**Cost.** None.

**Test.** A case in test/kafka_edges_test.go.
