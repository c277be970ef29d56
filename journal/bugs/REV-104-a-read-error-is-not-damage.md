# REV-104: A read error is not taken for damage

**Found** by a review of what system calls may return. With `EIO` on one segment or catalog, the log or the checkpoints never opened again. ZFS and btrfs give that for a flipped bit.

**Cause.** Only a failed checksum was damage.

**Fix.** `durable.ReadAt` tries three times. The log then reads the file a page at a time, and takes an unreadable page for garbage, so all that handles damage applies and the rest of the file is kept. An unreadable catalog is renamed, and an older one is used.
A pack whose table is unreadable is left alone, as before.

**Cost.** A disk that fails every read for a moment, and takes writes, has its replica refilled.

**Tests.** `TestAReadErrorIsDamage`, `TestAnUnreadableCatalogIsSetAside`.
