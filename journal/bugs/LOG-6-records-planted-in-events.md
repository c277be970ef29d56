# LOG-6: A sender can plant log records in its events

**Open.** Found at 03d6772.

**How it shows.** A sender's actors spell three records with good checksums, and the write of their entry is torn on one replica. At each later unanimous election the log waits for entries that never existed. No event is lost.

**Cause.** `lastCommitted` in internal/log/wal searches inside a broken record for whole ones, and believes them.

**Tried.** Nothing yet.

**To try.** Seed the checksums with a random number in each segment's head. Short of a new format, pass over a broken entry by its length.

**Shown by** `TestATornEntryIsNotSearchedForRecords` in internal/log/wal.
