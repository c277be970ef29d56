# CONN-1054: `send /dev/stdin` took its own input for a writer

**Fixed.** Found by a check of the connectors' fixes on real processes.

**How it showed.** A finished temporary file with no last newline was refused.

**Cause.** That of PRICE-702. The name opens a second descriptor, and only that was looked at.

**Fix.** The descriptor that such a name stands for is.

**Cost.** That of PRICE-702.

**Test.** `TestADescriptorIsNotItsOwnFilesWriter`, which fails without the fix.
