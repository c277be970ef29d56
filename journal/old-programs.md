# Refusing programs before version 5

**The problem.** Connectors of versions 1 to 4 name some records differently from later ones, so each could count again what a later one had stored.
Version 5 fenced them case by case: exclusion claims against version 4's Kafka source, reserved pages against version 2's `send`, and open boundaries for version 3's source.
Four bugs stayed open, all in the gaps between those fences: [CONN-121](bugs/CONN-121-spelling-of-times.md), [REC-9](bugs/REC-9-version-3-without-a-trace.md), [CONN-2601](bugs/CONN-2601-a-dead-letter-keeps-a-refused-reading.md) and [CONN-2602](bugs/CONN-2602-a-files-exclusion-keeps-a-refused-reading.md).
Their files said that nodes can't tell an old program from any other sender. That was wrong: no Go library before version 5 names the cluster in its calls.

## The rule

A node refuses a call with `forbidden` if all of these hold (`transport/oldsenders.go`):

- It names no cluster, and states no version from 5 on.
- It is Connect with binary protobuf, and has Connect's version header or connect-go's `User-Agent`.
- It is a `Send` of packed events or of reservations, or a `ListBatches`.

It also declines an express connection without either header. Libraries then call over HTTP, so old ones go on reading.
This release's connectors don't write while a region was last heard at version 4 or earlier, since that region still admits old programs.

| option | why not |
|---|---|
| Refuse by `User-Agent`, as a trial patch did | It refuses connect-go stubs that send plain events, and a proxy can rewrite the header |
| Refuse every unnamed `packed` batch | It refuses senders over REST and gRPC, which no library has used. Also, the gateway's decoder packs all events, so only the body shows which came packed |
| Admit an unnamed express connection, and refuse its sends | Version 5, given one address and no name, opens its first connection before it knows the name, and keeps it |
| Refuse `GetRoutes`, so that an old program never starts | That first call of version 5 is the same as version 4's |
| Refuse with `invalid` | Old Kafka sources turn every record into a dead letter |
| Wait for a twin of version 5 too | Users of version 5 restart a region's connectors once its nodes are upgraded, and those would stand still. So the upgrade begins by replacing old programs |

What can't be told apart is a Connect client of a user's own that sends `packed` or lists batches. The refusal gives it the header to add.

## A wrong guess

The plan was to delete `storedReading` outright, since version 4's source is refused at its first `ListBatches`, before it stores its scheme in Kafka.
It makes that call only if the topic has no boundaries yet. After any later source has looked at the topic, version 4 stores its scheme, commits past dead letters, and is refused only at its first send.
Nodes of version 5 have left such schemes too. So `dropUnusedReading` replaces the scheme's reading if the cluster has the identity from later connectors alone. It goes by no offsets, which is what CONN-2601 tripped over.

Two more faults showed on reading the first version of the change. The same dead letter made the successor's topic pass for one that version 4 had checked: see [CONN-2451](bugs/CONN-2451-a-rewound-topic-of-version-4-is-refused.md).
And a twin counted as old while any member was listed at version 4, so a node that was down during the upgrade would have kept every connector waiting. One upgraded member is now enough.

## What is kept, and where it ends

Stored events of old programs must not count again, so the code that recognises their names stays. Each kind of name has an end:

| name | its end | stored in |
|---|---|---|
| A short Kafka source, first seen by this release | The partition's end offset at that moment | The boundary's `shared.sent`, which versions 4 and 5 already heed |
| A short Kafka source whose boundary version 4 or 5 drew | The partition's next leader election. No boundary is opened again | The boundary's `full_from` |
| A file's numbering or reading | `--max-age` and `--max-ahead` after the file was last sent | Its batches and claims |
| A topic's reading of version 4 | A change of identities, which the source asks for at each start | The scheme's floors, and its `reading` |

The last is not automatic. One event time after which every source spells names the new way was designed, and dropped. A source of version 5 must keep working, knows no such time, and reads the same topic in the other region: from that time on the two would count every record twice.
Nor can a running one be noticed in time, as its claims outlive it by `--max-age`. The release that raises `oldestSender` to 6 can store such a time, or can refuse a topic whose `reading` is still version 4's and delete that reading.
