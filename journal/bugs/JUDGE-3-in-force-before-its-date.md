# JUDGE-3: `at_ms` gave a publication that was made two seconds later

**How it showed.** In one of 1,000 simulator seeds, once they judged `at_ms`. After a takeover, the history had a publication in force 1.9 s before its `published_ms`, while clients had the one before.

**Cause.** A publication that a new owner restates counts from that step's commit time, and that log's time was behind the publication's date.

**Fix.** It counts from the later of the two. That costs nothing, and changes no format.

**What is left.** A claim is still dated by its log's time. That lags only as [JUDGE-1](JUDGE-1-dated-ahead-by-a-wrong-clock.md) says, and the simulator holds a claim to the same bounds as a publication.

**Test.** `TestNoPublicationIsInForceBeforeItsDate` in internal/pricing/history. The simulator holds every past price to its date.
