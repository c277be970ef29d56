# OP-504: A topic's copies of version 4's file become dead letters

**Found by** a check of upgrades on real processes.

**How it shows.** Version 4 sends a file with fares under an identity. After the upgrade, a new topic has the same records. The counts are right, but 100 of 100 are dead letters, as `identity_reused`.

**Cause.** `keepNames` in internal/connector/kafka gives version 4's reading only to records whose names are respelt, and not to those whose fare differs.

**Fix.** A record that is refused under its own identity is tried once with the other reading's event, as `send` does.

**Cost.** One more request for each such record.

**Test.** The case "a new topic has copies of a file with fares" of `TestWhatVersion4BeganIsFinishedUnderItsReading`, which failed without the fix.
