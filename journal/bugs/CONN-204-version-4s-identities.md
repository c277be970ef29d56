# CONN-204: A running connector of version 4 was invisible to the registry

**Found** by a later check of the connectors.

**How it showed.** A mirror by offset wasn't refused, and 40 of 20 records counted.

**Cause.** That version announces its scheme, and registers nothing.

**Fix.** A new topic is refused if an announced bit belongs to no registered scheme.
The reverse, a version 4 connector that starts later, went by samples that are no longer made. Now the nodes refuse it. Before it first sends, it announces its scheme's bits and lists page 0 of that source.
This version's sources reserve a page for each bit that their scheme lacks, and a node refuses that list if such a bit is announced (stored/exclusion.go). One under the same scheme goes on, and so does one that is running.

| rejected | because |
|---|---|
| Claiming samples again, for it to find | It counts up to 10 s twice, and never stops if it is ahead |
| Refusing every source of version 4 | Connectors are upgraded after the nodes |

**Cost.** Up to 24 questions at a first start, and 24 more pages to renew. A source of version 4 whose topic is distinct is refused too, if it has sent nothing for `--max-age`.

**Test.** `TestWhatVersion4BeganIsFinishedUnderItsReading`.

`TestVersion4BeginsNoTopicWhoseRecordsItMightCountAgain` has the reverse, and failed without the fix.

**Since then** the exclusions have been deleted: nodes [refuse all of that version's writes](../old-programs.md).
