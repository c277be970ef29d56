# REP-8: A replay hid a wrong time unit

**Fixed.** Found at 49e901c7.

**How it showed.** Half an hour of seconds under `time_ms` was replayed in 2 s, as a success.

**Cause.** Only the cluster judged a time, and a replay had moved it to the present by then.

**Fix.** A time before 1990 or after 2199 doesn't fit, and the message names the unit. A replay prints its span. See [files.md](../files.md).

**Shown by** `TestATimeIsReadAsStrptimeReadsItOrRefusedWithTheCause`.
