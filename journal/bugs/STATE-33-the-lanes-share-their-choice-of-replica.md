# STATE-33: A range that is behind can wait long to be fed while its log has stopped

**Fixed.** It is what the fix of [STATE-30](STATE-30-two-return-and-a-third-of-the-ranges-wait.md) leaves. Nothing is lost, and no answer is wrong.

**How it shows.** In 1,500 scripted runs of a stopped log, a range that was behind waited up to 13 s with two of three replicas down. With one down and one that gives nothing, it waited under 2 s if delays varied by a fifth.
With delays of 84 to 150 ms that never varied, two runs had not fed it after 40 s. Its reads are refused meanwhile (P25). It has not been seen on real processes since that fix.

**Cause.** A node's two lanes share one choice of replica, so one can move it past the replica that the other needs.

**What was tried.** STATE-30's rule, that a lane moves the choice on only from the replica that it asked, brought the runs of over 8 s from 145 to 13.

**Fix.** Each lane has its own choice, and so asks every replica in turn whatever the other does. An idle lane copies the other's, so a replay doesn't begin at a replica that is known to be down.

**Test.** `TestARangeThatIsBehindIsFedWhateverTheDelays` in internal/log/feed.
