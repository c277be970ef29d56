# LOG-101: A replica feeds ranges from a history that it has given up

**Found** by a test of unchanged nodes, in which abandoned nodes returned and prevailed. A node then counted 1,316 of a cell's 1,348 events, for good.

It is [PROM-30](PROM-30-the-feed-keeps-entries-of-a-lost-history.md), which has the cause, the fix, the tests and a survey of what is keyed by commit time. The script that showed it holds with that fix.

**Cost.** It needed no change beyond PROM-30's, whose cost was not measured.

## The rest of the log's tables and listings

| what | keyed by | when the history changes | has entries in flight? |
|---|---|---|---|
| The table of identities, and its directories | Source and page; each record has its commit time | Replaced with the ledger, at a snapshot, a wipe or a new incarnation | On a leader. `TakeBack` removes them as it resigns |
| An ack of a duplicate, and `identity_reused` | That table | | They wait for the next entry's commit |
| `GET /v1/batches`, with `reserved` | That table | Its watermarks passed over a hole | **Faulty:** [LOG-102](LOG-102-listing-has-a-lost-batch.md) |
| Files of digests, and a fetch of one | The hash of their block | A block of another history has another name, or the same content | Saved only once committed |
| The points that a log may be trimmed to | Index | Dropped at a snapshot, a wipe or a new incarnation | No |
| A scrub's list of files, and the copies that it has fetched | The open segment; term and index | A segment that is closed is passed over, and terms never recur | Only synced records are read |
| Remnants beyond damage | Term and index, the entry before, and the lineage | Dropped or set aside at a wipe; not taken past an override's fork | They are entries like any other, and are committed by an election |
| Holdings, and the survey of cells | Client | Replaced with the ledger | Yes, and they are not taken back. They decide only who is refused |
| Status | Nothing: it is made anew from the applied entries | | Only a leader's reasons for refusing |
