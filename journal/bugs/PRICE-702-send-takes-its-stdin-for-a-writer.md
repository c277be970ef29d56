# PRICE-702: `send -` takes its own input for a writer

**Fixed.** Found by a test of the fix for CONN-608, which had caused it.

**How it shows.** A temporary file with no last newline was refused.

**Cause.** Linux grants no lease to a descriptor that can write.

**Fix.** Such a descriptor isn't checked.

**Cost.** Another writer of that file isn't seen.

**Test.** `TestADescriptorIsNotItsOwnFilesWriter`.
