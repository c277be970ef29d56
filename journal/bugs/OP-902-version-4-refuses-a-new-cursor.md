# OP-902: A region of version 4 refuses the upgraded region's history cursor

**Open.** Found by reading the changes to cursors, and then shown on real processes.

**How it shows.** Half way through an upgrade, a scan takes a cursor from the upgraded east to the west. It gets 400, "cursor: give that of an earlier page, or none".

**Cause.** This version's cursors have parts that version 4 can't parse, such as how far each holder has been read.

**Why it stays.** Version 4 parses every field as a number that it uses, so nothing can ride along. To leave the parts out during an upgrade would trade this refusal for silent misses: those of PRICE-102 and REC-15. A page that ends within a step has no such cursor at all.

**Test.** [Its script](../../test/openbugs/upgrades/OP-902-version-4-refuses-a-new-cursor). `TestVersion4WorksBesideThisOne` in test checks that a cursor from before the upgrade still works.
