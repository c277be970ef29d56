# CONN-601: The new `send` reads a file in two ways during an upgrade

**Fixed.** Found by a test of the fix for OP-502 on real processes, which had caused it.

**How it shows.** A file that went to the old region and then to the new counted twice.

**Cause.** Only the upgraded region said that an upgrade was under way.

**Fix.** A region that leaves out `twin_awaits_upgrade` is of version 4, and files get that version's reading there too.

**Cost.** None.

**Test.** `TestARegionOfVersion4KeepsItsReadingToo`.
