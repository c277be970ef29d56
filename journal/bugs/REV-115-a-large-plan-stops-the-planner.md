# REV-115: A plan of over 1.5 MiB stops the planner

**Fixed.** Found at 263c8dce, by a review of the code.

**How it shows.** etcd refuses the value. That takes 4,096 ranges, long names and most ranges moving.

**Cause.** The plan repeats each node's name for each of its ranges.

**Fix.** A plan of over 1 MiB is compressed in etcd.

**Cost.** Version 4 ignores such a value, and goes by its nodes' own copies.

**Test.** `TestAPlanOfLongNamesIsSaved`, with 5 MB.
