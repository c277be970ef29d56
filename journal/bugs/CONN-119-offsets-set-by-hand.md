# CONN-119: Offsets that were set by hand were taken for an earlier release's

**Found** by the check of the connectors on a real broker.

**How it showed.** A new cluster's first connector was refused for identities that nobody had used.

**Cause.** Empty metadata counted as that release's trace.

**Fix.** In a --group it no longer does. The cluster is asked for that release's batches, as it already was.

**Cost.** None.

**Test.** `TestAKafkaSourcesOffsetsAndSchemeAreItsOwn`.
