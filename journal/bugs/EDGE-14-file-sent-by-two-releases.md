# EDGE-14: A file that both 03d6772 and a later `twinsurge send` send counts some records twice

**Open.** It came with the fix of [EDGE-4](EDGE-4-send-counts-twice.md). It is fixed for an upgrade, and left where the old program comes second, or came first beyond a cut.

**How it showed.** A file with dead letters or skipped records was sent by the old program, and within `--max-age` by the new one. As many of its last events as it had such records counted twice.

**Cause.** The old seq is an event's place among the events, and the new one its record's place.

**Fix.** Before it stores anything, `send` asks which batches the region remembers of the source (`ListBatches`), once the region has merged what its twin had by then. It works out their digests from the file under each numbering, and keeps the one that gives them all.
So it finishes the old program's file, also a growing one, in the old numbering. If neither gives them all, as when the old program had another mapping, it refuses, unless it has no event for a free seq.
Below version 3 the cluster can't be asked, and a file whose two numberings differ is refused.

**Cost.** A call in the API and one between nodes. About half a second for each `send`, a call for each 65,536 records, and up to three more readings of a file that was sent before.
A growing file is refused, until its stored events pass `--max-age`, under a mapping that changes or skips any of them; and if the old program began it, also under one that adds to them.

**What is left.** Two cases, both for a file with such records and within `--max-age`:

1. The old program sent it to east, the link was cut before that crossed, and the new one sends it to west. The regions then report an identity clash.
2. The old program sends it after the new one. It asks nothing, and stores on the seqs that the gaps left free.

**Why no numbering ends them.** Take a file whose mapping M is mended to N, and a cut. `send` runs at west, which has heard nothing of the source. It can't tell these apart:

- The old program has sent the file to east under the same mapping, or will. To count once, `send` must use the old seqs: those of M under M, and those of N under N.
- `send` itself has sent it to east under M, and now has N. To count once, a record must have the same seq under both.

The old seqs differ between M and N, so one of the two counts twice, unless `send` refuses mapped files whenever the twin is out of reach, against P9. The same goes for reserving the gaps' seqs, which east can't hear of.
Going back to the old numbering would end both cases, and give the second run's double count to the present program for good, with a refusal for every mended mapping. That is the worse bug: these two end with the old program.

While the link is up, case 2 could be ended by a kind of log record that takes a seq and counts nothing, with a second range of seqs for mended records. It was not built.
Having nodes store none of a batch that shows a reuse would only narrow it, as a batch shows none unless it covers a whole stored one or has other times.

**Shown by** `TestAFileThatAnEarlierReleaseSentCountsOnce` and `TestAGrowingFileCountsOnceWhoeverBeganItAndHoweverItsMappingIsMended`, and what is left by `TestAFileCountsOnceIfAnEarlierReleaseSendsItLaterOrBeyondACut`.
