# SEC-5: One sender can fill every disk of both regions

**Open.** Found at 03d6772.

**How it shows.** Events that are just too late for the windows meet no other limit. On disks of 900 MiB, one client filled 390 MB and was said to hold 4. Every client then got `disk_full`.

**Cause.** Only the bytes of the log are charged, and they are forgiven when it is trimmed, which is when they have moved into checkpoints. So the client gets a third of what is left, again and again.

**Tried.** Nothing yet.

**To try.** Charge each event's place in the checkpoints too, for `--history` plus 16 minutes.

**Shown by** `TestAClientIsChargedForItsEventsInTheCheckpoints` in internal/log/shard.
