# OP-401: Status advises `region takeover` after one

**Fixed.** Found by a test of the orders on real processes.

**How it shows.** The advice stood for as long as the other region was dead.

**Cause.** It went only by the other region's silence.

**Fix.** Once every log keeps the other region's zones, the advice is left out.

**Cost.** None.

**Test.** `TestStatusAdvisesNoSecondTakeover`.
