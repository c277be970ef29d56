# LOG-6: A sender could plant log records in its events

**How it showed.** A sender's actors spelled three records with good checksums, and the write of their entry was torn on one replica. At each later unanimous election the log waited for entries that never existed. No event was lost.

**Cause.** `lastCommitted` in internal/log/wal searched inside a broken record for whole ones, and believed them.

**Fix.** `internal/log/wal/seal.go`. Each write has a state record with a secret that never leaves the disk, and past damage the search goes on only from such a record.
To pass over a broken entry by its length would not do: a torn write can lose its start and keep its end.

**Cost.** 89 bytes in each write, and an empty file in each log's directory. An older program reads the record as a state, so no version is needed.
Segments that such a program wrote are searched as before, until they are trimmed. A replica that took a false floor under it needs an empty disk.
Four tests that count or pick a log's files now pass over the empty one.

**Tests.** `TestATornEntryIsNotSearchedForRecords` and `TestDamageIsFoundInALogThatHadNoSecret` in internal/log/wal.
