# SEC-11: Two clients together take nearly all the room for cells

**Fixed.** It is what the fix of [SEC-7](SEC-7-budgets-blame-the-wrong-client.md) leaves. At 03d6772 one client could do it alone.

**How it shows.** One client makes cells until it is refused, and another sends an event for each every four minutes. After an hour they held 5,720 of 6,000, where two that each keep their own stop at 5,333.
A third client's share is two thirds of what is free, so it shrinks with each round. No node runs out of memory, and status names the keeper.

**Cause.** The maker's charges lapse, so it gets two thirds of what is left again. The keeper is charged for all of them, but an event for a known cell is never refused.

**Tried.** [A patch](SEC-11-two-clients-hoard-cells.patch) refuses all new events of a client that holds more than a fixed part of the room, so that its cells leave.
It ran in the test's story for 90 minutes, with cells that leave 20 minutes after their last event.

| the keeper is refused above | most cells held, of 6,000 |
|---|---|
| 80%, the share of one client that sends to both regions | 5,680 |
| 67%, the share of one that sends to one region | 5,560 |

Both are over the test's 5,400. The cells did then leave, and the two began again. It fails for two reasons:

- The refusal comes too late. The keeper is charged for the time since a cell's last event, so its charge trails what it keeps, and the maker goes on until the cells have left.
- An honest client can't be told from the keeper. One that has its four fifths holds more than that once a cut heals or the room shrinks, and a busy service is charged for the cells that a quiet one makes.
  It would be refused the events of every cell that it has, which [the guide](../../docs/guides/sizing.md#budgets) rules out. That is worse than the bug, which refuses only new cells.

**Fix.** A cell counts against its maker for as long as it stays (`budget/makers.go`). The sample of the cells in memory notes whose event began each stay, and a client is taken to hold the greater of what it keeps and what it has made.
So the maker never gets a second share, and no event for a known cell is refused. While the store is over half full, the leader writes that sample to the log every minute and a half, so that a successor knows the makers.
The twin is told of the largest by either measure.

**Cost.** About 25 KB of each log in that time. A keeper can hold an honest maker's cells against it, which nothing can tell from the two working together. The maker is then refused new cells once those that it has made are two thirds of the room.
Before, it was refused when they were all of it, along with everyone else.

**Second fix.** A cell that only others keep now counts at half against its maker. So a maker is refused only once its cells are four fifths of the room, which is the most that any one client can hold.
That bound stays: moving the whole charge to the keeper is what let the two hoard. See `TestAMakerIsNotRefusedForCellsThatOnlyAnotherKeeps`.

**Tests.** `TestOneClientKeepsNoMoreThanItsShareOfAnothersCellsAlive` and `TestCellsStayWithTheirMakerThroughChangesOfLeader` in internal/log/shard.
