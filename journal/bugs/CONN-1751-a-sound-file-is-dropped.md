# CONN-1751: A CSV whose rows end in a comma is dropped in silence

**Fixed**, by undoing the fix for the rest of [REC-18](REC-18-two-guesses.md), which had caused it. Found by a check of that fix on real processes. No release has it.

**How it showed.** `send --dead-letters` stored nothing, wrote no dead letter, and exited with 0.

**Cause.** That fix compared events, whose cells the checking pass leaves out. So rows that had passed the check were misfits to the sending pass.

**Cost.** The rest of REC-18 was open again, until every such file had to have `trailing_separators`. The test gives that setting.

**Test.** `TestRowsThatEndInACommaAfterTheirPlaceAreRead`, which was seen to fail with that fix in place.
