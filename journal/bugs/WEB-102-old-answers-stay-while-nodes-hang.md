# WEB-102: Old answers stayed while the nodes hung

**Found by** a check of the console in Chromium, at 263c8dce. "Connected" and the old price stood for 11 s.

**Cause.** Each node had 2.5 s in turn, and nothing aged meanwhile.

**Fix.** Every poll goes through one function, which takes down what it showed once the next answer is 2.5 s overdue, or the tab is hidden.

**Cost.** An answer that is only slow is taken down too.

**Test.** `TestConsoleShowsNothingAsWhatItIsNot` in test/, in Chromium.
