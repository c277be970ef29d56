# LOAD-5: a lone client was refused well below its share of the checkpoints

**How it showed.** The first trial of [LOAD-1](LOAD-1-dead-node-stops-trimming.md), on disks of 720 MiB with `--checkpoint-every 3s`, ended with `disk_full` though the logs were trimmed.
Status said that the client held 39 MB and was allowed 48. Another client was not refused.

**Cause.** That a lone client is refused at three fifths of the room is [SEC-5](SEC-5-late-events-fill-disks.md)'s rule, and the sizing guide has it. But a checkpoint shows events late, so a client may spend in a second or two only a part of what it has left.
That part was a fifteenth, for checkpoints every 15 s, whatever the flag said. With 3 s it was five times too strict, and with a minute four times too lax.

**Fix.** It follows `--checkpoint-every`. The sizing guide now says when a client is slowed.

That trial then passed. The first trial of [LOAD-3](LOAD-3-full-node-is-never-replaced.md), on disks of 690 MiB, passed once before this fix and failed twice after it, though its logs were trimmed. It ends about 20 MiB above the reserve, where its client does reach its share:
status said that it held 39 MB and was allowed 38, and another client was not refused. That is the rule, but the room had gone to waste: see [LOAD-8](LOAD-8-short-logs-take-twice-their-room.md).

**Cost.** None at the default. With a longer period a client is slowed sooner.

**Test.** `TestAClientNearsItsShareOfTheCheckpointsAsFastAsTheyAreMade` in `internal/log/shard`.
