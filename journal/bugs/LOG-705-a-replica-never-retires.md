# LOG-705: A replica whose events can't all be taken never retires

**Fixed.** Found by five of 10,000 fresh seeds. The fix for LEAD-106 had caused it.

**How it shows.** The plan never settled.

**Cause.** Retiring waited for as long as any event was left out, which only an operator could end.

**Fix.** It waits only while the files are being sent.

**Cost.** Status did not name the files of a replica that had retired, until [the fix of LOG-18](LOG-18-disks-away-past-the-age-limit.md#the-fix).

**Test.** `TestStormsThatOnceFailed`.
