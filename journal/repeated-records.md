# Files that share records

**The problem.** A file's source is a digest of its content, so any change made all its records new events. A file of 20 rides that gained one counted 41, with exit code 0.
Sorting it, saving it again, or exporting an overlapping span did the same.

| option | verdict |
|---|---|
| Name each event by a hash of itself | Exact, but it costs 87 bytes an event, and renames the events that are stored |
| Name the source after the path, or the first record | A renamed or sorted file is missed, and two days' exports to one path collide |
| Claim only the first record | Finds growth, and nothing that moves or removes that record |
| Go on under the earlier source unasked, if its batches match | Counts a grown file rightly, but joins two files that only begin alike, and a refusal is still needed for the rest |
| **Claim a sample of the events, and refuse a file that has one of another's** | Chosen at first, and replaced by [marks](#marks-in-place-of-the-sample) |

**The sample.** A file claims its 32 lowest hashes, its first and last event, and the lowest hash of each of its last 64 minutes. It asks about its 128 lowest, 16 at each end, and the same minutes.
Hashes are of the events, so the order, the format and the encoding make no difference. If a share f of a large file's events comes again in a file that is no larger, the hashes alone miss it with odds of about (1 − f)³²: 3% for a tenth, and 2 in 10¹⁰ for a half.

**The way on.** A file also lists its digest in a set that is named after its first event, so that the refusal can print the command with that `--source`. If the lines have moved, that command is refused in turn, by the comparison with the stored batches.

**Who is compared.** Two files that each have a `--source` or an identity are not, since those names are the user's own statement, as in the API. A file that gains a `--source` is, because the help leads people to do just that.

**Cost.** About 200 reserved pages for a file, of which 104 spell its digest, and up to 224 questions. `send` waits once more for the other region's watermark.
The checking pass now works out cells. Leaving them out was considered, but signals with no actor would then look alike across cities.

**What is left.** Two runs that begin within a moment of each other don't see each other. In a cut `send` asks each region that it reaches within 2 s, and goes on without the other: to wait would stop every plain file in a cut.
Files that version 5 sent left no claims.

**The outside check** sent slices of 200 lines from a file of 20,000, and 10 of 16 counted again. A file now claims 128 hashes in place of 32, which by the formula takes such a miss from 72% to 28%, at two more pages for each hash. That narrows the hole and doesn't close it.
Only a record of every event would, which is what an `identity` is. Checking again after the claim doesn't mend two runs that begin together either: each would advise the other's source.
Not tried: the logs keep a digest of each event that isn't vouched for. A call that lists them would let `send` compare a file exactly with the earlier files that share a minute with it. The hole was listed as CONN-2803.

## Marks in place of the sample

| option | verdict |
|---|---|
| Name each event by its content and its occurrence in the file | Not built. It needs no other region, but it fails in silence where the place in the file didn't. Two servers' logs with equal signals that have no actor would count as one. The same file under a mapping with a corrected fare or time would count twice, and a program of version 5 in a cut would too. Every event of any file would be a batch of its own, at 87 bytes and ten times the nodes' CPU |
| Compare with the digests that the logs keep | Not built. A digest is mixed with its seq, so each event would be tried at every seq of the other file. At 32 bits, large files would then always match somewhere |
| **Keep the identities, mark every event, and refuse in any doubt** | Chosen |

**Marks** (`trace/marks.go`) are reserved pages in one log. An event marks its kind, zone and minute; its kind and second; and itself. A file of over 50,000 events marks a second as *unlisted* in place of its events, except for its first and last second, so that the parts of a split file pass.
Meeting an unlisted second is a refusal. So nothing is missed, and the price is a needless refusal, which `--allow-repeats` lifts, beside a large file of the same kind, zone and time. Events that are too old to be sent leave no mark.

Each mark is made twice: for the file's source, and for its class (named by a digest, or by the user). The class's marks cost one question however many files there are. Only where they hit are the files of that time listed and asked.

**Two runs at once** (`trace/repeats.go`). A run looks, leaves its marks, joins a set of the runs that arrived in these ten seconds, waits until both regions have that, and compares itself with whoever has joined since it first looked. The later of two always finds the earlier.
The loser withdraws, so that it bars nothing. Both can lose, and either then passes when it is run again. A run that is killed at that point bars its overlaps until it is finished.

**A cut.** No check can tell what a region that is out of reach has been sent. So a file with no `--source` is marked in each region directly, or stops until the user gives `--without-other-region`. A file with a `--source` needs only one region, since each file that it is compared with has been to both.

**Cost**, in seconds, with six nodes and `send` on two cores of a machine whose load was over 100. Each marked file had the cell and seconds of the earlier ones, which is the worst case.

| events | the sample | marks, one call for each question | with `more_pages` |
|--:|--:|--:|--:|
| 20 | 1.1 | 1.8, 2.2 | 1.9, 1.9 |
| 2,000 | 1.3, 1.4 | 2.6, 3.2 | 1.9, 2.1 |
| 50,000 | 1.3, 1.5 | 21.8, 24.0 | 5.5, 6.9 |
| 1,000,000 | 5.5, 5.6 | 5.8 | 5.6 |

Asking took 17 to 20 s of the 50,000, and takes 1.3 s now that one call asks about 1,024 pages. Nodes of version 5 are still asked one by one. The rest is storing 100,000 pages, and two waits for the twin.
All marks lie in one log for `--max-age`, so many files of just under 50,000 events use up its budget for identities far sooner than one large file does. That was not measured.

## A file that copies a topic

A topic's events can't be marked: at 500,000 records a second that would be 1.8 billion pages an hour. So `send` asks for the statement that a second topic needs, `--distinct-from offsets`, whenever a topic is read by offset and the token can see that.
The reverse order stays an assumption. A source knows nothing of the records to come, so it could only stop after any file at all, as after the tutorial's.

## The marks' budget

It was measured later: six files of 40,000 events used up a client's share on nodes of 4 GiB. [OUT6-1](bugs/OUT6-1-marks-use-up-a-senders-identities.md) has the allowance that now bounds them.
