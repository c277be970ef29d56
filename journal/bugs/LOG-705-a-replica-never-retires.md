# LOG-705: A replica whose events can't all be taken never retires

**Fixed.** Found by five of 10,000 fresh seeds. The fix for LEAD-106 had caused it.

**How it shows.** The plan never settled.

**Cause.** Retiring waited for as long as any event was left out, which only an operator could end.

**Fix.** It waits only while the files are being sent.

**Cost.** Status no longer names the files of a replica that has retired. They stay on its disk, and their events lie in a gap.

**Test.** `TestStormsThatOnceFailed`.
