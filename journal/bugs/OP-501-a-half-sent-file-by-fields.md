# OP-501: A half-sent file with an identity lost version 4's reading

**Found** by a check of the upgrade on real processes.

**How it showed.** Only the records that version 4 had stored had their fares, and each was sent twice more, singly.

**Cause.** The reading was chosen record by record.

**Fix.** A file that is claimed, and lacks this version's claim `reading 5`, keeps the old reading whole.

**Cost.** A wait for the other region at the start, if the readings can differ.

**Test.** `TestWhatVersion4BeganIsFinishedUnderItsReading`.
