# REC-15: Prices that return behind a cursor never reach its reader

**Open.**

**How it shows.** A review of the record of limits found it. A region is resumed on old disks, and its lost prices later join the history at their own commit times. A scan that has passed those lists the gap, and never gives them.

**Cause.** A cursor is a commit time of each region, and says nothing of the order in which a replica got its records.

**What was considered.** Nothing was built. A cursor could carry the latest returned commit time that it has seen, and be given the returned records behind it. But only one region holds them as returned pages, and a cursor must mean the same in both.
A reader may also have had them from the other region, and would get them twice. A fix needs both regions to store when a record joined the history.

**Test.** `TestAReaderGetsThePricesThatReturnBehindItsCursor` in internal/pricing/history.
