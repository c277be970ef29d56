# USER-112: An output replaced a pipe or a link

**Found** by the check that followed the guides as a user.

**How it showed.** The pipe was gone, and its reader got nothing.

**Cause.** The finished file was renamed over whatever had the name.

**Fix.** A link is followed, and what is no plain file is written in place. A path of - is still a file of that name.

**Cost.** None.

**Test.** `TestOutputGoesThroughAPipeOrALink`.
