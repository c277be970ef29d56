# EDGE-14: A file that both 03d6772 and a later `twinsurge send` send counts some records twice

**Closed.** The case in a cut was later ended by [a refusal](EDGE-14-two-numberings-in-a-cut.md), and the rest of this file is from before that. It came with the fix of [EDGE-4](EDGE-4-send-counts-twice.md). It is fixed in either order, and ends in a refusal while a region is still of the old release. What is left has no fix, and takes a program that is no longer supported.

**How it showed.** A file with dead letters or skipped records was sent by the old program and by the new one, in either order, within `--max-age`. As many of its last events as it had such records counted twice.

**Cause.** The old seq is an event's place among the events, and the new one its record's place.

**Fix, where the old program came first.** Before it stores anything, `send` asks which batches the region remembers of the source (`ListBatches`), once the region has merged what its twin had by then. It works out their digests from the file under each numbering, and keeps the one that gives them all.
So it finishes the old program's file, also a growing one, in the old numbering. If neither gives them all, as when the old program had another mapping, it refuses, unless it has no event for a free seq.
While the twin was last heard at version 1 or 2, a region lists nothing, and a file whose two numberings differ is refused. An upgrade is a cut, in which the old region may still get files from the old program.

**Fix, where it comes second.** The old program asks nothing, so the cluster must refuse it. If a file has such records, and an event for a free seq, `send` reserves its every page and then asks once more. It reserves them again every 10 s.
At first it reserved before it asked. So a file that was given a live sender's source by mistake was refused, and yet shut that sender out for `--max-age`: `TestAFileThatAddsNothingLeavesItsSourceToItsSender`.
A reserved page takes new events only from batches that say `reserved`, which the old program's don't. A reservation is a span in the page's log, and so crosses the link and expires as events do (`internal/log/ingest/reserve.go`).
A mark on the stored batches would not do, since a mapping may skip a whole page. Nor would filling the gaps, since a mended record needs its seq in both regions.

**Cost.** A call in the API and one between nodes. About half a second for each `send`, a call for each 65,536 records, and up to three more readings of a file that was sent before.
A growing file is refused, until its stored events pass `--max-age`, under a mapping that changes or skips any of them; and if the old program began it, also under one that adds to them.
A field in a batch, and a kind of span from version 3. A leader hashes and looks up one more key for each span. A file with gaps that is not all stored takes one more commit, a little of its client's budget, and the asking twice.
No other sender can add to the reserved pages of its `--source`.

**What is left, and assumed not to happen.** Both regions are past version 2. In a cut, or while a region is behind on its twin's log, one region gets such a file from the old program and the other from the new one, before either's events or reservation have crossed. Every event after the first such record can then count twice, and the regions report an identity clash, unless the events are alike.

**Why no numbering ends it.** Take a file whose mapping M is mended to N. `send` runs with N at west, which has heard nothing of the source. It can't tell these apart, and east can't hear what it does:

1. The old program sends the file to east with N. To count once, `send` must use the old seqs under N.
2. `send` itself has sent it to east with M. To count once, it must use the seqs that it used there.

That run at east could not tell either whether the old program was sending the file to west with M, so by 1 it used the old seqs under M. Those differ from the old seqs under N. So whatever the numbering, one of the runs counts twice.

- To refuse the file while the twin is out of reach would end it, but breaks P9.
- To number as the old program did, unless the region remembers otherwise, gives up 2 for 1. That is the worse bug, since it stays when the old program is gone.
- The merge can't mend it, as identities are kept. Both copies were acknowledged and counted. Even if a batch carried both its seqs, they may lie in different pages, and so in logs that have no order between them.

**Shown by** `TestAFileThatAnEarlierReleaseSentCountsOnce`, `TestAFileCountsOnceIfAnEarlierReleaseSendsItLater`, `TestAGrowingFileCountsOnceWhoeverBeganItAndHoweverItsMappingIsMended` and `reserve_test.go` in internal/log/shard.
`TestAnEarlierReleaseIsUpgradedARegionAtATime` shows the refusal. The test of what is left, which counted 11 rides of 10, went with the support for the old program.

**Since then** `send` reserves no pages, and the test of the old program coming second is gone: nodes [refuse that program](../old-programs.md), and `send` waits for both regions' upgrade.
