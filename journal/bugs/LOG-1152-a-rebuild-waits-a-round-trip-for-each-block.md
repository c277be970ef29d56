# LOG-1152: A rebuild waits a round trip for each block of digests

**Fixed.** Found by seed 1043003528 of the simulator, which fails as stuck at 503877a2, also with [LOG-1151](LOG-1151-a-retired-replica-scrubs-on.md) mended.

**How it showed.** A region that was being rebuilt took no events for 120 s, while it fetched 21 KB of digests.

**Cause.** It asked for one block at a time, over a round trip of 160 ms, and the seed's blocks have four records. Real ones are larger, but a quiet log seals one every 65 s.

**Fix.** A rebuild's leader asks for up to four at once, as long as those under way have under 64 KiB (`dedupe/fetch.go`). With both fixes the seed passes at 503877a2.

**Cost.** None. The time still grows with the number of blocks.

**Test.** `TestARebuildOverALongLinkEndsThoughItsDigestsAreInManyBlocks` in internal/harness/sim. It allows 60 s, and without the fix took 102.
