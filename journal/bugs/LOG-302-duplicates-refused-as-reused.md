# LOG-302: True duplicates are named as other events

**Found** by a test of [REC-2](REC-2-another-event-is-a-duplicate.md)'s fix on real nodes, before any release. A leader lacked a file of digests. A batch with one changed event was refused as 100 others, with the advice to use new seqs, which would have counted 99 twice.

**Cause.** Missing digests were passed over for a batch that the resend covered wholly.

**Fix.** That gets `unavailable` too, until they have been fetched.

**Cost.** Such a resend waits for the fetch.

**Test.** `TestDigestsThatARegionLacksComeFromItsTwinAndNothingIsGuessedMeanwhile`.
