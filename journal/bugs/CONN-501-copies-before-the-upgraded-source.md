# CONN-501: An upgraded source counted again what the new send had stored

**Found** by a check of the clients and connectors on real processes.

**How it showed.** 50 records counted as 80.

**Cause.** A topic that kept version 4's reading never asked for the mended names.

**Fix.** One rule for both readings, in topics and files: a page keeps the reading under which it was begun. `send` also goes by what version 4's sources announce.

**Cost.** Under `identity.id`, a question for each respelt record in a source's first 10 minutes.

**Test.** `TestWhatVersion4BeganIsFinishedUnderItsReading`.
