# JUDGE-3: `at_ms` gave a publication that was made two seconds later

**How it showed.** In one of 1,000 simulator seeds, once they judged `at_ms`. After a takeover, the history had a publication in force 1.9 s before its `published_ms`, while clients had the one before.

**Cause.** A publication that a new owner restates counts from that step's commit time, and that log's time was behind the publication's date.

**Fix.** It counts from the later of the two. That costs nothing, and changes no format.

**What is left.** A claim is still dated by its log's time. If that lags, the history has a takeover, and so the end of a publication that it missed, earlier than it was. No run has shown that, and the simulator doesn't judge it.

**Test.** `TestNoPublicationIsInForceBeforeItsDate` in internal/pricing/history. The simulator holds every past price to its date.
