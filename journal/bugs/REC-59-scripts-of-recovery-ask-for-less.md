# REC-59: Scripts of recovery ask for less

A review of the tests' history found it. [The list](../replaced-tests.md#weaker-than-before) is right: **they are not as strict, and only one count was put back.**

- `PricesOutlastAnyNumberOfRestartsInOneCut` has its 130 restarts again, which take 41 s. The override after them is not back.
- `ADiskThatReturnsAfterARebuildRejoinsAndStrandsNoRange` accepts events that lie in a gap and in a file on the disk, where they used to count. That is the product's limit, and [an assumption](../../docs/guarantees.md#disks-and-machines).
- The test of copying requires a repair to rest, as the design does. So a log can be on two disks for up to four times as long.
- The others were not run in their old form.
