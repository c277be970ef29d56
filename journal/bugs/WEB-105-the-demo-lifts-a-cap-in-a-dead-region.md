# WEB-105: The demo lifted its cap in a dead region

**Found by** a check of the console in Chromium, at 263c8dce. With the east dead, the button did nothing until it returned.

**Cause.** `Demo.Lift` asked the east first, with no deadline.

**Fix.** It asks only the west, which set the cap. Both calls have a deadline.

**Cost.** None was recorded.

**Test.** `TestConsoleOfTheDemo` in test/ caps and lifts while the east is dead.
