# WEB-1052: The console shows another cluster's prices if that runs version 4

**Fixed.** Found by a test of the fix for [WEB-501](WEB-501-the-console-shows-another-cluster.md) on real processes.

**How it shows.** Dead nodes' addresses went to such a cluster. The west's column showed its ×1.0 and zero counts as whole, for a price of 5.0.

**Cause.** Version 4 signs no answer, and the console took any unsigned one, as the libraries had in [CONN-311](CONN-311-unsigned-acks-of-another-cluster.md).

**Fix.** The routes at that address stand in for the signature, of both the cluster and the region.

**Cost.** A second request for each answer of version 4.

**Test.** `TestConsoleShowsNothingAsWhatItIsNot`, in Chromium. It fails without the fix.
