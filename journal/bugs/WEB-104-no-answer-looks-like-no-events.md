# WEB-104: No answer looked like no events

**Found by** a check of the console in Chromium, at 263c8dce. A dead region's busy cell said "no events lately".

**Cause.** A cell with no reading was taken for a quiet one.

**Fix.** Only a reading that shows no events says so. Any other cell says "no answer".

**Cost.** None was recorded.

**Test.** `TestConsoleShowsNothingAsWhatItIsNot` in test/, in Chromium.
