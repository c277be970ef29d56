# EDGE-17: Below cluster version 3, `twinsurge send` refuses a file with dead letters or skipped records

**Fixed**, since no cluster runs below version 3 any more. It came with the fix of [EDGE-14](EDGE-14-file-sent-by-two-releases.md), which was a double count and so the worse bug.

**How it shows.** The new program stores nothing of such a file, and says to finish the upgrade or use the old program. 03d6772 sent it (P63).

**Cause.** A node of version 2 can't say what it has of a source, nor keep the old program from a source.

**Why no fix keeps EDGE-14's.** `send` can't tell a file that the old program has sent with this mapping from one that was sent with a mapping that is now mended.
Numbering by records counts some events twice in the first case, and numbering by events in the second ([EDGE-4](EDGE-4-send-counts-twice.md)).
The only question that version 2 answers is a send, and that stores on every seq which is free, also if the rest of its batch is refused.

**Considered.** To let nodes of this release answer while `--hold-version` is set. They could store no reservation, so `send` would have to number by events, and refuse a file whose stored batches don't match, or whose twin is out of reach.
That would be sound, but would only narrow the bug: it stays wherever a node of 03d6772 leads the page's log. It was not built.

**Test.** Its test held a cluster at version 2, which can no longer be done.
