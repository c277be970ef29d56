# REC-18: A stray comma, and the hour that repeats

**Found** by a review of the assumptions, and then shown on a cluster.

**How it showed.** Fares of 1,250 counted as 1. Late records of the repeated hour counted in the wrong one (REC-18b).

**Cause.** Rows that agreed on their length were trusted, and so was a Kafka timestamp.

**Fix.** Each now needs a setting: trailing_separators, time.prompt. Any row that is longer than the header row needs the first. Guessing which fields could have been split came before that, and missed a text that the mapping reads: two riders were read as one.

**Cost.** A sound file whose rows end in a comma is refused until it has the setting, or `--trailing-separators`. What version 4 began [keeps its reading](../readings.md).

**Test.** `TestWhatIsAmbiguousIsRefusedWithTheSettingThatSettlesIt`. The case "the hour that repeats" in test/kafka_edges_test.go.

**What failed.** A trial read each long row again with neighbouring fields joined, and refused the file if all fitted in that way too. It mended the marked test, but refused ordinary files ([CONN-1752](CONN-1752-a-sound-file-is-refused.md)) and dropped others in silence ([CONN-1751](CONN-1751-a-sound-file-is-dropped.md)), so it was undone.
