# REC-5: A mirror that was first read in a cut counted twice

**Found** by a review of the assumptions, and then shown on a real broker.

**How it showed.** 1,340 records counted as 2,680, and both connectors exited at the heal. REC-3 and REC-4 were the same without a cut, and [the registry](../mirrors.md) ended those.

**Cause.** A scheme was used before the other region knew it.

**Fix.** A new scheme waits until both regions have it, or for --without-other-region. After the wait a reader by offset goes 10 s later, so that the two don't refuse each other.

**Cost.** A cluster's first source can't start in a cut without that flag.

**Test.** `TestIdentitiesThatStartInACutWaitAndCountOnce`.
