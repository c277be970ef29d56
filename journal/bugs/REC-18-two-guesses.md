# REC-18: A stray comma, and the hour that repeats

**Found** by a review of the assumptions, and then shown on a cluster.

**How it showed.** Fares of 1,250 counted as 1. Late records of the repeated hour counted in the wrong one (REC-18b).

**Cause.** Rows that agreed on their length were trusted, and so was a Kafka timestamp.

**Fix.** Each now needs a setting: trailing_separators, time.prompt. So does a text that isn't read, if the row would fit as well with the next field joined to it.

**Cost.** What version 4 began [keeps its reading](../readings.md).

**Test.** `TestWhatIsAmbiguousIsRefusedWithTheSettingThatSettlesIt`. The case "the hour that repeats" in test/kafka_edges_test.go.

**The rest** was a text that is read, or a mapping that reads the last column. To refuse all of those would refuse every file whose rows end in a comma.
So each of the first long rows is read again with neighbouring fields joined (trace/stray.go). The long rows are refused only if every one fits in that way too, and some then make other events. One row that doesn't shows that the separators are by design.
That refuses a sound file too, if all its rows end in a comma, the header row doesn't, and a string ID comes before a text that may be empty: its bytes are those of a split one. Five more cases of the same test show it, of which the first was the marked test.
