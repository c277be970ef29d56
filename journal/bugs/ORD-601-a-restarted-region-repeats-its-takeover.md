# ORD-601: A region that has crashed repeats its own old takeover

**Fixed.** Found by a test of the fix for ORD-405 on real processes, which had caused it.

**How it shows.** The east priced again after the west had rightly taken over, and an epoch went back.

**Cause.** Each new leader passed the recorded takeover on to the other logs, which carried it out again.

**Fix.** A log that has been wholly down passes nothing on. Nor is an answered order carried out again ([ORD-602](ORD-602-a-copy-of-a-resume-acts-twice.md)).

**Cost.** If a whole region crashes during a takeover, the operator must repeat it.

**Test.** `TestAnOrderThatWasAnsweredDoesNotOpenARegionThatHasCrashedSince`.
