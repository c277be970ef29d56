# Two readings of a record

**The problem.** Some mended readings make another event of a record, or give it another name: the spelling of identities, `value.scale`, 32-bit amounts, which kinds have a fare, and the hour that repeats.
A record that version 4 has stored would then count again, or clash between the regions.

**The decision.** There are two readings, and what version 4 began keeps its own (`mapping.AsVersion4`). Most other fixes only read more records or fewer, and so apply to both.

| what | how its reading is known | stored |
|---|---|---|
| A topic | It is mended only if version 5 was the first to read it, or has changed its identities | `reading: 5` in its stored scheme and its offsets' metadata. Version 4 drops the field if it writes there, which is right |
| A mirror, or a file of copies | It follows a topic that has the same identity | The claim `reading 4 of DIGEST`, which that topic's connectors renew, or the scheme that version 4's own announce, unless a source has claimed `reading 5 of DIGEST` ([CONN-1754](bugs/CONN-1754-a-refused-source-makes-send-count-twice.md)) |
| A new topic whose records version 4 sent from a file | As a file by its fields | Nothing |
| A file by its places | The reading that gives the stored batches' digests | Nothing |
| A file by its fields | A record keeps its old name if the cluster has that page of that source. One that is refused is tried with its old content | Nothing |

| rejected | because |
|---|---|
| Dead letters wherever the two differ | A tenth of the producers of a sound topic would stop counting at the upgrade |
| A setting in the mapping | Whichever is the default is wrong for half of the users, in silence |

**Cost.** A file under an identity is read once more, with one question for each page whose name differs.

**What is left.** Copies count twice if the two spellings differ, and a program of version 4 sends them after version 5 has. Once that connector is upgraded, the other stops.
A typed time and its number are still two names.
