# CONN-2601: A dead letter makes a refused source's successor keep version 4's reading

**Open.** Found by the check of [CONN-1753's fix](CONN-1753-a-refused-source-stops-the-running-one.md), which neither caused nor cures it.

**How it shows.** A Kafka source of version 4 passes a dead letter of a mirror, and is refused at the next record. Upgraded in a cut, it spells times as version 4 does, and 40 records count as 60, with no warning.
With no cut the count stays right, and the original's source exits.

**Cause.** `storedReading` takes any committed offset for events that version 4 has sent.

**Tried.** [A patch](../patches/README.md) mends the script, but may misjudge Protobuf records.

**Test.** [Its script](../../test/openbugs/kafka/CONN-2601-a-dead-letter-keeps-a-refused-reading).
