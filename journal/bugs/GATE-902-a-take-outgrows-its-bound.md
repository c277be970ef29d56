# GATE-902: A stream took more than its bound at once, and was ended for it

**Found by** `TestASubscriberStaysForAsLongAsItReads`, which failed in about half of its runs.

**How it showed.** On a node with 256 KiB for requests, a stream that was being read ended for lack of request memory.

**Cause.** A take added whole pages until it had 256 publications. Since publications wait for warrants, pages are partly due, so it could reach 319.
Past 303 its slice doubled to 606 places, and the stream was charged 131 kB in place of 65. The order in which warrants came decided whether it did.

**Fix.** A take stops before the page that would bring it over 256.

**Cost.** None.

**Test.** `TestPagesThatArePartlyDueDontOverfillATake`, and the first, whose checks are unchanged.
