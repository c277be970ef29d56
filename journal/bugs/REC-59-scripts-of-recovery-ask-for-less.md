# REC-59: Scripts of recovery ask for less

A review of the tests' history found it. [The list](../replaced-tests.md#weaker-than-before) is right: **they are not as strict, and none was put back.**

- `PricesOutlastAnyNumberOfRestartsInOneCut` passed with its 130 restarts, in 41 s. It keeps 40, which is past the 32 lives that a log keeps.
- `ADiskThatReturnsAfterARebuildRejoinsAndStrandsNoRange` accepts events that lie in a gap and in a file on the disk, where they used to count. That is the product's limit, and [a known issue](../../docs/known-issues.md#acknowledged-events-can-be-lost).
- The test of copying requires a repair to rest, as the design does. So a log can be on two disks for up to four times as long.
- The others were not run in their old form.
