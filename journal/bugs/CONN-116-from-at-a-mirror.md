# CONN-116: The guide's --from for a mirror was ignored

**Found** by the check of the connectors on a real broker.

**How it showed.** 56 of 36 records counted after a change of identities.

**Cause.** The mirror's group had offsets, which outranked the flag.

**Fix.** The change stores where the old scheme ends, as offsets and for a mirror as a time, and every connector skips what is before that. See [the design](../kafka-positions.md).

**Cost.** The original must change first, and without --from.

**Test.** `TestAChangeOfIdentitiesCountsEachRecordOnce`.
