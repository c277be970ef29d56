# Kafka topics, files and proxies, on one commit

Everything here ran at ca10ff05, on three cores of a machine that was busy with other work. **Nothing was lost, counted twice or misread**, within the limits at the end.

## The twenty cases

REP-1 to REP-20 each have a script that starts a cluster of its own, with Apache Kafka 4.4 or nginx if the case needs them. All 20 held, run four at a time.

## B2 to B7

Each test passes at ca10ff05. "Before" is the test on the parent of the commit that added it.

| | test | before |
|---|---|---|
| B2 | `TestKafkaIdentitiesAndOffsetsNameTheirClusters` | 100 of 150 rides counted |
| B3 | `TestThePolicyAndCapThatAPriceNamesAreFoundAfterManyLargeOnes` | 6 policies listed, and not the price's |
| B4 | `TestFlagsThatTheNodesRefuseAreNotKept` | The second start failed on the first one's flag |
| B5 | `TestAScanGoesOnFromARowsCellAsItWasGiven` | 400, "give the cell … in hex" |
| B6 | `TestConsoleClaimsNoCalmForCellsThatItHasNotRead` | "Every cell is at ×1.0", with a surge in view |
| B7 | `TestStatusWaitsForNodesToStartAndToBeFounded` | "status didn't wait". The test needs `init`, which came with the fix, so this was with the wait taken out of today's code |

B3 was also tried on six processes. A price rested under a policy of 7,651 rules while 300 more were put, 30 of them as large. Every node gave that policy whole, before and after a restart of the cluster.
One run at idle priority, under a load average above 300, stopped early when a put was answered `unavailable`.

## The upgrade

`TestAnUpgradedKafkaSourceCountsEachRecordOnce` passed in a full clone. In a shallow clone and in an archive it skips, and names the commit that it lacks.
Before the last fixes, the narrow cases counted 80 of 50 records (no trace in Kafka, and again across a cut), 50 of 40 (an election between two first starts), 35 of 45 (a truncated batch) and 100 of 105 (a shared name).

The lock on the boundaries at first hid the lag of a source that couldn't join any group. `TestTheKafkaSourceReportsWhatItPassesOverAndWhatIsLeft` caught that.

The three tests with three brokers passed, one at a time. Started together on those cores, all three had failed before any connector ran: the nine brokers were not up within three minutes.

## Files as people save them

Each sample was written again in many ways: other encodings, line ends, separators, quoting, spellings of numbers, and stray rows. Events and settings were compared field by field, through the commands' own readers; policies went to a cluster.

| sample | variants | the same | refused | other |
|---|--:|--:|--:|---|
| CSV with a mapping | 63 | 41 | 19 | 2 have no rows. 1 spells an actor's accent otherwise, which the guide says is another person |
| CSV without | 66 | 27 | 37 | 2 have no rows |
| NDJSON with a mapping | 47 | 37 | 9 | 1 is empty |
| NDJSON without | 23 | 12 | 10 | 1 is empty |
| Two mappings | 57 | 41 | 16 | |
| A node's configuration | 31 | 21 | 6 | 4 change or remove a value on purpose |
| A policy, by the command and by HTTP alike | 23 | 15 | 7 | 1 has `"max": null`, which in protobuf's JSON leaves the field out |

Each refusal gives the line, the value or the form at fault. YAML's own words for a tab or a Markdown fence did not, so those are now named.

## What can't be told

[The identity of a Kafka record](../kafka-identity.md#what-no-connector-could-tell) and [files](../files.md) have the cases in which a wrong input has the very bytes of a right one.
