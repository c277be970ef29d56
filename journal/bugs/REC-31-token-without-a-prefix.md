# REC-31: A token with no prefix uses up another sender's identities

**Found** in a review of the recorded limits, and shown on real nodes. A sender that was wrongly set up wrote under another's source. The owner's 10 events then got 200, as duplicates.

**Cause.** `twinsurge token --scope write` allowed every source by default.

**Fix.** It needs `--source-prefix` or `--any-source`. An empty prefix, as from a variable that isn't set, is refused too.
A token that is also an `admin`'s needs neither: it is an operator's, who can already rebuild a region. Tokens that were made earlier stay as they are until they expire.

**Cost.** A script that makes such a token needs one more flag.

**Test.** `TestASendersTokenMustSayWhichSourcesItMayUse`.

**Why `admin,write` stays as it is.** Requiring a prefix there would break the operators' scripts of 263c8dce that make such a token. Since [REC-2](REC-2-another-event-is-a-duplicate.md), the owner of a source that such a token has used is refused with `identity_reused`, unless the token's holder vouched for that source.

**What is left has a marked test.** The last case of the same test.
