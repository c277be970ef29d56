# LOG-103: On a slow link one large entry never crosses

**Fixed.** Found at 263c8dce, by a test of the log on real processes.

**How it shows.** At 2 Mbit/s an entry of 4.4 MB was sent again for ever, and nothing behind it crossed.

**Cause.** The mesh gave a whole frame one deadline, and closed the connection while bytes still flowed.

**Fix.** A write fails only when no byte has left for 5 s. That holds for every message between nodes: shipments, a rebuild's pages, tails and snapshots.
Writing in pieces, each with a deadline, would not do: Linux wakes a writer only when a third of the socket's buffer is free, which can take a minute.

**Cost.** A blocked write is tried five times a second.

**Test.** `TestAMessageIsGivenUpOnlyIfNoneOfItMoves`. The script that first showed it passes.
