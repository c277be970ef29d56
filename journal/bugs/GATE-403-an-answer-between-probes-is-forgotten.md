# GATE-403: The Go client can refuse every read of a node that answers, while its probes fail

**Fixed.** Found by `TestAGivenNodeThatFailsProbesIsReadAgainOnceItGivesRoutes`, which failed once, and then took over 12 s in 113 runs of 600.

**How it shows.** Behind a proxy that refuses `/healthz`, one failed call stopped reads for a long and random time.

**Cause.** An answer counted only if it came during a probe. One that came in the rest between two was undone within 100 ms, so a read had to fall in that moment.

**Fix.** Any answer ends the probing.

**Cost.** None.

**Test.** `TestAnAnswerBetweenTwoFailedProbesEndsTheDoubt`.
