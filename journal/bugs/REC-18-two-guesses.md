# REC-18: A stray comma, and the hour that repeats

**Found** by a review of the assumptions, and then shown on a cluster.

**How it showed.** Fares of 1,250 counted as 1. Late records of the repeated hour counted in the wrong one (REC-18b).

**Cause.** Rows that agreed on their length were trusted, and so was a Kafka timestamp.

**Fix.** Each now needs a setting: trailing_separators, time.prompt. So does a text that isn't read, if the row would fit as well with the next field joined to it. One that is read stays a limit: refusing it would refuse every file whose rows end in a comma.

**Cost.** What version 4 began [keeps its reading](../readings.md).

**Test.** `TestWhatIsAmbiguousIsRefusedWithTheSettingThatSettlesIt`. The case "the hour that repeats" in test/kafka_edges_test.go.

**What is left has a marked test.** `TestAStrayCommaInTextThatIsReadShiftsNoColumn` reads two riders as one.

**What failed.** [A patch](../patches/REC-18-join-two-fields.patch) read each long row again with neighbouring fields joined, and refused the file if all fitted in that way too. It mended the marked test, but refused ordinary files ([CONN-1752](CONN-1752-a-sound-file-is-refused.md)) and dropped others in silence ([CONN-1751](CONN-1751-a-sound-file-is-dropped.md)), so it was undone.
