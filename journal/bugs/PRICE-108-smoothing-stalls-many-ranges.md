# PRICE-108: With thousands of ranges, smoothing stops every price

**How it showed.** A test of policies gave six nodes 3,000 ranges, and smoothed one cell. Another cell had no fresh price for the 60 s that it waited.

**Cause.** Each range tells every range that it has announced its targets. Each such notice searched a list of all ranges. And a holder repeated its notice at every tick until the feed brought it back, so a feed that was behind got ever more of them.

**Fix.** The least policy is kept by a count, and a holder stops once its notice is committed. With the first alone the gap was still 60 s. With both it was 0.7 s, on four busy cores.

**Cost.** None. The notices are still the square of the ranges, for each policy and about once a minute.

**Tests.** rings_test.go in internal/pricing/board, and `TestAHolderDeclaresAPolicyOnlyUntilThatIsCommitted` in internal/pricing/publisher.
