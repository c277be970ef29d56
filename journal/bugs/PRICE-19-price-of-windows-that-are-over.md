# PRICE-19: A holder that trailed priced by windows that had ended seconds before

It came with the fix of [STATE-11](STATE-11-present-left-ahead-by-a-clock.md). Found by the outside check's `drive.py --witness --seed 899407984`, on starved cores.

**How it showed.** Eleven publications had inputs that the record doesn't allow, such as a demand of 145 where it allows 125 at most. Those that were listed were partial, with watermarks 3.3 to 4.5 s before `published_ms`.
A partial price may lack new events. But its inputs are those "when it was published", so it must not count people who had left the windows by then.

**Cause.** A price is dated by its holder's clock, and the range's present had become the time that it had heard from the log. That trails if the actor which reads the log is short of CPU,
or if the log's own time does. The record doesn't say which it was. Scripts show both.

**Fix.** Before a step the holder moves the present to the step's date, but no further than the lease's log can have come by the last grant and the uptime since. So a clock alone still can't move it.
If the clock is over 2 s past that, the holder makes no step and gives way to its standby. That limit was the lease's length and 3 s.

**Cost.** While the clocks of both of a range's replicas are over 2 s ahead of its lease's log, its prices stand still as partial ones, and one above a new cap is refused. That began at 5 s before.
While they are less far ahead, the windows end up to that long before the date.

**Tests.** `TestAHolderThatIsBehindPricesByTheWindowsOfThePresent` and `TestNoPriceIsMadeOfOldWindowsWhileTheLogsTimeTrails` in the simulator.
