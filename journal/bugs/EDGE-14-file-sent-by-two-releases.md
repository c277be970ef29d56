# EDGE-14: A file that both 03d6772 and a later `twinsurge send` send counts some records twice

**Open.** It came with the fix of [EDGE-4](EDGE-4-send-counts-twice.md).

**How it shows.** A file with dead letters or skipped records is sent by the old program, and within `--max-age` by the new one. As many of its last events as it has such records count twice.

**Cause.** The old seq is an event's place among the events, and the new one its record's place.

**What was tried.** No numbering serves both: the old seqs depend on the mapping, and EDGE-4's must not. A new name for the source would count the whole file twice.
Nor can `send` find out that the old program was there. The only way to ask about an identity is to send an event under it, and that stores the event if the answer is no.
A call that asks without storing would let it refuse.

**Shown by** `TestAFileThatAnEarlierReleaseSentCountsOnce`.
