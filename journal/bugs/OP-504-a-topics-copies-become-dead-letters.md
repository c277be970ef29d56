# OP-504: A topic's copies of version 4's file become dead letters

It is open, and [a script](../../test/openbugs/upgrades/OP-504-a-topics-copies-become-dead-letters) shows it. No fix has been tried.

**Found by** a check of upgrades on real processes.

**How it shows.** Version 4 sends a file with fares under an identity. After the upgrade, a new topic has the same records. The counts are right, but 100 of 100 are dead letters, as `identity_reused`.

**Cause.** `keepNames` in internal/connector/kafka gives version 4's reading only to records whose names are respelt, and not to those whose fare differs.

**A possible fix.** Try that reading for every record that the two versions read differently.
