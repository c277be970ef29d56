# FLOOD-2: A small sender was refused for another client's flood

**How it showed.** `test/outside/drive.py`, seed 613822229, on full cores: 21 s into `greedy`, an ordinary sender got 429, "the windows are 1281 ms behind the log".

**Cause.** From a lag of 1.2 s a shard earns no credit, and only modest clients pass, on an overdraft. A script shows two ways in which a small sender didn't; the record can't tell which it was.

- It was modest only beside a client that had stored more in that shard. A flood that the nodes refuse, or one of reads, starves the ranges and stores nothing.
- The overdraft was measured on the whole bucket, so one large request of the flooder's used it up for everyone. And a quiet shard remembered over a minute of a small sender's events, beside which that request looked modest.

**Fix.** A client is also modest while it takes less than an equal part of 256 KiB a second, with what it waits for. Only what modest clients take counts against the overdraft. A shard remembers two seconds of its real intake, however small.

**Cost.** While the ranges stand still, a shard takes up to 1 MiB more from small senders before it refuses them.

**A newcomer** passes for modest with its first request. One of over 1 MiB still used up the overdraft, and a small sender was refused for the rest of the lag. Now no request counts for more than half of it.
So a shard whose ranges stand still takes more such requests, where it took one: two of 1.35 MB, or five of 4.5 MB, since the overdraft grows with what is taken.

**Two newcomers** still used it up, and a small sender was refused 46 times in one lag. A client that sends less than an equal part of 256 KiB a second now goes on until such clients alone have taken the overdraft, and doesn't queue behind those that must wait.
That costs up to one overdraft more. A larger modest sender still shares it with newcomers, and is refused once they have used it up, until the ranges catch up: the shard can't tell a flood by its first request, nor take without limit. That is the start of a flood, [ROW-29](ROW-29-start-of-a-flood.md).

**Tests.** `TestASmallSenderIsNotRefusedForALagThatAnotherHasCaused`, `TestANewcomersLargeRequestLeavesASmallSenderItsOverdraft` and `TestSeveralNewcomersLeaveATrickleItsOverdraft` in internal/log/shard.
