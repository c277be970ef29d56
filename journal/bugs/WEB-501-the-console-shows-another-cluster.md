# WEB-501: The console shows another cluster's prices

**Fixed.** Found by a test of the clients on real processes.

**How it shows.** After a dead node's address went to another cluster, the west's column showed ×1.0 for a price of 5.0.

**Cause.** The console didn't look at who had signed an answer.

**Fix.** It keeps to the first cluster that answers, and passes over a node of another cluster or region.

**Cost.** A page must be reloaded after a new cluster is founded at its address.

**Test.** `TestConsoleShowsNothingAsWhatItIsNot`, in Chromium.
