# GATE-103: Two mirrors of one client went back from each other

**Found** by a test of the gateway and the clients on real processes, at 263c8dce.

**How it showed.** One thread got version 22 of a cell from one mirror, and then 21 from another.

**Cause.** Order was judged when a price arrived, and not when it was handed over.

**Fix.** A mirror tells the client's other mirrors of a price before it returns it. See [GATE-102](GATE-102-slow-watcher-passes-a-cap.md) for the rest of that change, and its cost.

**Test.** `TestNoMirrorGoesBackFromAnotherOfItsClient`, `test_no_mirror_goes_back_from_another`.
