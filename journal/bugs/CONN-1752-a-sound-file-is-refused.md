# CONN-1752: A CSV with a textual ID before its place is refused

**Fixed**, by undoing the fix for the rest of [REC-18](REC-18-two-guesses.md), which had caused it. Found by a check of that fix on real processes. No release has it.

**How it showed.** Under `at,rider,lat,lng,speed`, every row that ended in a comma was a dead letter.

**Cause.** `r7,40.758` could be one text, and the later numbers then still made a place.

**Cost.** The rest of REC-18 was open again, until every such file had to have `trailing_separators`. The test gives that setting.

**Test.** `TestRowsThatEndInACommaAfterTheirPlaceAreRead`, which was seen to fail with that fix in place.
