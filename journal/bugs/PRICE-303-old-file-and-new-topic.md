# PRICE-303: A topic counted again what version 4 had sent from a file

**Found** by the check of the streams' fixes on real processes.

**How it showed.** 20 records counted as 40.

**Cause.** A time in the identity was respelt, and only `send` asked for the old names.

**Fix.** The source asks too, and reads such records as version 4 did.

**Cost.** Where the spellings differ: a question for each page of a poll. Under `identity.id` that is one for each record, up to event times 10 minutes after the source's start.

**Test.** `TestWhatVersion4BeganIsFinishedUnderItsReading`.
