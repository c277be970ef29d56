# CONN-2452: Unchecked copies of version 4's records fail `send`

**Found** by [a check of upgrades](../runs/upgrades-to-version-5.md) at fd0a910b, on real processes.

**How it shows.** Version 4 sent 50 records with fares under an identity with `unchecked: true`. This version's `send` of a file with those and 50 more exits with `identity_reused`, also when it is repeated. All 100 count once.

**Cause.** The batch is refused, since version 4 gave every kind the fare. `sendSingly` in internal/connector/trace then sees each record pass as a duplicate, so it finds none to try under version 4's reading.

**Fix.** `excuseClashes` lists the stored batches within a refused one, and passes it if each has the digest of one of the two readings.

**Cost.** One more reading of such a file, and memory for its refused batches.

**Test.** "unchecked copies of a file with fares" in `TestWhatVersion4BeganIsFinishedUnderItsReading`. It also checks that other fares are still refused.
