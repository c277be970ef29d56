# CONN-2601: A dead letter makes a refused source's successor keep version 4's reading

**Found** by the check of [CONN-1753's fix](CONN-1753-a-refused-source-stops-the-running-one.md), which neither caused nor cures it.

**How it shows.** A Kafka source of version 4 passes a dead letter of a mirror, and is refused at the next record. Upgraded in a cut, it spells times as version 4 does, and 40 records count as 60, with no warning.
With no cut the count stays right, and the original's source exits.

**Cause.** `storedReading` takes any committed offset for events that version 4 has sent.

**Fix.** Nodes [refuse version 4's writes](../old-programs.md), normally before it stores a scheme. If it has stored one, `dropUnusedReading` goes by what the cluster knows of the identity, and by neither offsets nor a `RespeltClaim`.

**Test.** `TestProgramsBeforeVersion5CountNothingAgain`.
