# REC-31: A token with no prefix uses up another sender's identities

**Found** in a review of the recorded limits, and shown on real nodes. A sender that was wrongly set up wrote under another's source. The owner's 10 events then got 200, as duplicates.

**Cause.** `twinsurge token --scope write` allowed every source by default.

**Fix.** It needs `--source-prefix` or `--any-source`. An empty prefix, as from a variable that isn't set, is refused too.
Tokens that were made earlier stay as they are until they expire.

**Cost.** A script that makes such a token needs one more flag.

**Test.** `TestASendersTokenMustSayWhichSourcesItMayUse`.

**The second fix.** `admin,write` was exempt at first, so as not to break operators' scripts. Such a token can use up another sender's identities all the same, so it now needs one of the two flags too.
