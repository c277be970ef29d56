# STATE-11: Prices of windows that end in the future, just after a clock is put right

**Open.** Fixed for a clock that is over 3 s ahead. Found by `chaos --duration 3m --seed 1434866655`, once it started nodes with wrong clocks.

**How it showed.** A region started with its clocks 8 hours ahead. Within a second of their being put right, a holder published prices that were not partial, one of a demand of 468 where the record allows 777 to 789.

**Cause.** A clock that is ahead carried a range's present as far past the logs as it may go, which is 3 s, and the present never comes back. So for 3 s after the clock did, the windows behind a price had lost their oldest seconds too soon.
That was so at 03d6772 too. It is inferred from the times in the record, and the test below shows it.

**Fix.** A clock that is further ahead than that doesn't move the present at all: the logs do.

**Cost.** None.

**What is left.** A clock that is ahead by 3 s or less still carries the present with it, and leaves it there for as long when it is put right.
`TestAClockThatWasALittleAheadLeavesThePresentWhereTheLogHasIt` shows that.

**To try.** Make no step while the present is past the clock. Nothing has been tried yet.

**Test.** `TestAClockThatWasAheadLeavesThePresentWhereTheLogHasIt` in internal/state/replica.
