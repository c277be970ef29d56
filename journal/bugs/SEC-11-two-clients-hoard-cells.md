# SEC-11: Two clients together take nearly all the room for cells

**Open.** It is what the fix of [SEC-7](SEC-7-budgets-blame-the-wrong-client.md) leaves. At 03d6772 one client could do it alone.

**How it shows.** One client makes cells until it is refused, and another sends an event for each every four minutes. After an hour they held 5,720 of 6,000, where two that each keep their own stop at 5,333.
A third client's share is two thirds of what is free, so it shrinks with each round. No node runs out of memory, and status names the keeper.

**Cause.** The maker's charges lapse, so it gets two thirds of what is left again. The keeper is charged for all of them, but an event for a known cell is never refused.

**Tried.** Nothing yet.

**To try.** Refuse a client that is far past its share of `cells` its events for known cells too, so that they leave. An honest client must never get there, though the survey can charge it double, and its share shrinks as others add cells.

**Shown by** `TestOneClientKeepsNoMoreThanItsShareOfAnothersCellsAlive` in internal/log/shard.
