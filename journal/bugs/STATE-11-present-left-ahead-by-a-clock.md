# STATE-11: Prices of windows that end in the future, just after a clock is put right

Found by `chaos --duration 3m --seed 1434866655`, once it started nodes with wrong clocks.

**How it showed.** A region started with its clocks 8 hours ahead. Within a second of their being put right, a holder published prices that were not partial, one of a demand of 468 where the record allows 777 to 789.

**Cause.** A clock that is ahead carried a range's present as far past the logs as it may go, which is 3 s, and the present never comes back. So for 3 s after the clock did, the windows behind a price had lost their oldest seconds too soon.
That was so at 03d6772 too. It is inferred from the times in the record, and the test below shows it.

**Fix.** A node's clock no longer moves the present. That is the time of the range's lease shard, by which its prices are dated too.
If that log stalls, the present stays within 3 s of the foremost. A first fix ignored only a clock that was over 3 s ahead.
A holder whose feed trailed then priced by old windows: [PRICE-19](PRICE-19-price-of-windows-that-are-over.md).
A log that is itself up to 3 s ahead takes the present with it. Its prices' windows then end that far in the future, as their `published_ms` does.

**Cost.** Events leave a price's windows when the range hears that the log has reached the next second, which is a round of the feed later than by the clock.

**Test.** `TestAClockThatWasAheadLeavesThePresentWhereTheLogHasIt` in internal/state/replica.
