# WEB-106: A refusal gave no reason

**Found by** a check of the console in Chromium, at 263c8dce. A bad search or product gave red text or dashes.

**Cause.** The message was dropped, and a 400 was tried at every node.

**Fix.** The reason is shown, and a 400 is final.

**Cost.** None was recorded.

**Test.** `TestConsoleShowsNothingAsWhatItIsNot` in test/, in Chromium. It also sees both silent regions named, which is half of WEB-107.
