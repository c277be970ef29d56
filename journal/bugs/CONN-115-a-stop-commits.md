# CONN-115: A stop didn't commit what was sent

**Found** by the check of the connectors on a real broker.

**How it showed.** After a change of identities by the guide, totals were 10 to 30 over.

**Cause.** The signal cancelled the wait for acks, so the last commit was short, and its failure was ignored.

**Fix.** A stop ends only the fetching. The polls in hand are finished and committed within 20 s, or the exit status is 1. The last commit is marked as stopped, if it is past all that an earlier owner may have sent, and a change of identities needs that mark in every group. See [the design](../kafka-positions.md).

**Cost.** One commit before a connector first sends from a partition, and a stop of up to 20 s.

**Test.** `TestAChangeOfIdentitiesCountsEachRecordOnce`, and `TestAKafkaSourcesOffsetsAndSchemeAreItsOwn`.
