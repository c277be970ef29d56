# FLOOD-2: A small sender was refused for another client's flood

**How it showed.** `test/outside/drive.py`, seed 613822229, on full cores: 21 s into `greedy`, an ordinary sender got 429, "the windows are 1281 ms behind the log".

**Cause.** From a lag of 1.2 s a shard earns no credit, and only modest clients pass, on an overdraft. A script shows two ways in which a small sender didn't; the record can't tell which it was.

- It was modest only beside a client that had stored more in that shard. A flood that the nodes refuse, or one of reads, starves the ranges and stores nothing.
- The overdraft was measured on the whole bucket, so one large request of the flooder's used it up for everyone. And a quiet shard remembered over a minute of a small sender's events, beside which that request looked modest.

**Fix.** A client is also modest while it takes less than an equal part of 256 KiB a second, with what it waits for. Only what modest clients take counts against the overdraft. A shard remembers two seconds of its real intake, however small.

**Cost.** While the ranges stand still, a shard takes up to 1 MiB more from small senders before it refuses them.

**A newcomer** passes for modest with its first request. One of over 1 MiB still used up the overdraft, and a small sender was refused for the rest of the lag. Now no request counts for more than half of it.
So a shard whose ranges stand still takes two such requests, where it took one. Several clients together can still use it up, which breaks no promise: none of them has had more than one request, and the shard can't take without limit.

**Tests.** `TestASmallSenderIsNotRefusedForALagThatAnotherHasCaused` and `TestANewcomersLargeRequestLeavesASmallSenderItsOverdraft` in internal/log/shard.
