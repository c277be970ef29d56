# Files that share records

**The problem.** A file's source is a digest of its content, so any change made all its records new events. A file of 20 rides that gained one counted 41, with exit code 0.
Sorting it, saving it again, or exporting an overlapping span did the same.

| option | verdict |
|---|---|
| Name each event by a hash of itself | Exact, but it costs 87 bytes an event, and renames the events that are stored |
| Name the source after the path, or the first record | A renamed or sorted file is missed, and two days' exports to one path collide |
| Claim only the first record | Finds growth, and nothing that moves or removes that record |
| Go on under the earlier source unasked, if its batches match | Counts a grown file rightly, but joins two files that only begin alike, and a refusal is still needed for the rest |
| **Claim a sample of the events, and refuse a file that has one of another's** | Chosen |

**The sample** (`trace/picks.go`). A file claims its 32 lowest hashes, its first and last event, and the lowest hash of each of its last 64 minutes. It asks about its 128 lowest, 16 at each end, and the same minutes.
Hashes are of the events, so the order, the format and the encoding make no difference. If a share f of a large file's events comes again in a file that is no larger, the hashes alone miss it with odds of about (1 − f)³²: 3% for a tenth, and 2 in 10¹⁰ for a half.

**The way on.** A file also lists its digest in a set that is named after its first event, so that the refusal can print the command with that `--source`. If the lines have moved, that command is refused in turn, by the comparison with the stored batches.

**Who is compared.** Two files that each have a `--source` or an identity are not, since those names are the user's own statement, as in the API. A file that gains a `--source` is, because the help leads people to do just that.

**Cost.** About 200 reserved pages for a file, of which 104 spell its digest, and up to 224 questions. `send` waits once more for the other region's watermark.
The checking pass now works out cells. Leaving them out was considered, but signals with no actor would then look alike across cities.

**What is left.** Two runs that begin within a moment of each other don't see each other. In a cut `send` asks each region that it reaches within 2 s, and goes on without the other: to wait would stop every plain file in a cut.
Files that version 5 sent left no claims.

**The outside check** sent slices of 200 lines from a file of 20,000, and 10 of 16 counted again. A file now claims 128 hashes in place of 32, which by the formula takes such a miss from 72% to 28%, at two more pages for each hash. That narrows the hole and doesn't close it.
Only a record of every event would, which is what an `identity` is. Checking again after the claim doesn't mend two runs that begin together either: each would advise the other's source.
Not tried: the logs keep a digest of each event that isn't vouched for. A call that lists them would let `send` compare a file exactly with the earlier files that share a minute with it. The hole is listed as CONN-2803.
