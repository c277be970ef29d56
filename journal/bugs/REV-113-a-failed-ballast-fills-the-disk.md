# REV-113: A ballast that doesn't fit keeps the disk full

**Fixed.** Found at 263c8dce, by a review of the code.

**How it shows.** It was only read. If another program took room while the ballast grew, the disk would stay full for 15 s.

**Cause.** On ext4 a failed `fallocate` keeps what it got.

**Fix.** The file is deleted at an error.

**Cost.** None.

**Test.** `TestABallastThatDoesNotFitTakesNoRoom`.
