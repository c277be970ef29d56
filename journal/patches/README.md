# Work that is not ready

It is kept here as patches for `git am -3`, each with its own journal entry.

| patch | base | state |
|---|---|---|
| [short-time-slices](short-time-slices.patch) | 3cff4662 | A plain diff, for `git apply`. It works, and [showed no gain](../drain-speed.md#nine-tenths-and-yielding) |
