# CONN-1754: A refused source of version 4 makes `send` count twice

**Found** by the check of the fixes of CONN-121 and CONN-204.

**How it shows.** The nodes refuse a Kafka source of version 4, which sends nothing. Then a file and a topic get the same records at once: 60 count as 88, in 2 of 2 runs, with no warning. Without the refused source they count as 60.

**Cause.** That version stores its announcement, and then lists a page. Only the list is refused. `stored.KeepsVersion4` takes the announcement for a topic that version 4 has read, so `send` takes that version's spelling, while the running source keeps the mended one.

The two went by different rules: the source heeded no announcement once it had begun its topic.

**Fix.** The nodes refuse the announcement too, so a refused source normally leaves nothing in the cluster.
And every sender now goes by `KeepsVersion4`. A source asks it before it first respells a record, and stops if version 4 has begun meanwhile, where it used to count that version's copies twice.
Otherwise it claims `reading 5 of DIGEST`, and then excludes version 4. An announcement yields to that claim, since one is still left behind if the exclusion comes between it and the list.

| rejected | because |
|---|---|
| Disregarding every excluded announcement | A source that was already running has one too |
| Stopping at any announcement, in every poll | Two sources that get their first record at once would both stop |

**Cost.** 24 questions before a source first respells, and one more page to renew. A source beside a distinct topic of version 4, under the same identity, now stops at that record, and not only at the other's upgrade.

**Tests.** Two cases of `TestVersion4BeginsNoTopicWhoseRecordsItMightCountAgain` failed without the fix. `TestAnAnnouncementYieldsToATopicThatIsRespelt` has the race, and `TestOnlyTheFirstAnnouncementOfAnExcludedSchemeIsRefused` the nodes' rule.
