# GATE-2551: After a crash in a cut, a plain stream forgets that its zone has moved

**Open.** Found by a check of the fix of GATE-2053 at ec09f684, on real processes. The build before that fix has it too.

**How it shows.** A region's nodes all crash and start again in a cut. In 10 s, a stream of a zone that had moved to the twin gave no `unconfirmed_region`, and one of a zone that had moved here named the twin 10 times. Reads, and streams with a snapshot, were right.

**Cause.** `noticeOfCut` in gateway/watch.go learns of moves from a holder's report, and such a region publishes nothing until it hears its twin. It is not fixed, and no fix has been tried.

**Test.** [Its script](../../test/openbugs/upgrades/GATE-2551-a-stream-forgets-a-moved-zone).
