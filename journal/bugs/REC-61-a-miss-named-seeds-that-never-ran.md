# REC-61: A missed plant's message named seeds that never ran

**Found by** a review of the project's record. "not caught in 1000 seeds" was also printed for a bug that has a script, which runs its own few seeds and ignores `-seeds`.

**Fix.** For such a bug the message names the script. It is only a test's message, and has no test of its own.

**Cost.** None: the product is unchanged.
