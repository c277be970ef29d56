# CONN-2602: A source that was refused for a file's sake keeps version 4's reading

**Found** by the check of [CONN-1753's fix](CONN-1753-a-refused-source-stops-the-running-one.md), which neither caused nor cures it.

**How it shows.** `send` respells a file's records, while the source of their topic has had none yet. A Kafka source of version 4 is refused at a mirror, and is upgraded in a cut. Then 40 records count as 60, with no warning.
With no cut the count stays right, and the original's source exits.

**Cause.** `send` excludes version 4 without a `RespeltClaim`, so `storedReading` keeps the reading that the refused source stored.

**Fix.** Nodes [refuse version 4's writes](../old-programs.md), normally before it stores a scheme. If it has stored one, `dropUnusedReading` goes by what the cluster knows of the identity, and by neither offsets nor a `RespeltClaim`.

**Test.** `TestProgramsBeforeVersion5CountNothingAgain`.
