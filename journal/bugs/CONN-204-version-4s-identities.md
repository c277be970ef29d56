# CONN-204: A running connector of version 4 was invisible to the registry

**Found** by a later check of the connectors.

**How it showed.** A mirror by offset wasn't refused, and 40 of 20 records counted.

**Cause.** That version announces its scheme, and registers nothing.

**Fix.** A new topic is refused if an announced bit belongs to no registered scheme. The reverse, a version 4 connector that starts later, goes by samples that are no longer made, and is among the known issues.

**Cost.** Up to 24 questions at a first start.

**Test.** `TestWhatVersion4BeganIsFinishedUnderItsReading`.

**What is left has a marked test.** `TestVersion4WorksBesideThisOne` counts 40 of 20.
