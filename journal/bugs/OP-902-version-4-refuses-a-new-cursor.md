# OP-902: A region of version 4 refuses the upgraded region's history cursor

**Open.** Found by reading the changes to cursors, and then shown on real processes.

**How it shows.** Half way through an upgrade, a scan takes a cursor from the upgraded east to the west. It gets 400, "cursor: give that of an earlier page, or none".

**Cause.** This version's cursors have parts that version 4 can't parse, such as how far each holder has been read.

**Test.** `TestVersion4WorksBesideThisOne` in test.
