# SEC-7: The budgets for cells and windows blamed the wrong client

**How it showed.** A client that kept its cells alive got a new share every 25 minutes. A client whose events were dear got one whose events were many and cheap refused, and status named the innocent one.

**Cause.** Charges for cells ended after 25 minutes though the cell stayed, and an event for a known cell was free. The windows were divided by the number of events alone, and of one shard alone.

**Fix.** A leader surveys every event (`budget.Survey`). It keeps salted samples of the things that take room: cells, pairs of cell and actor, and a cell's seconds. Each use of one is charged for the time
by which it lengthens its stay. What the ranges measure is divided as those charges are. A region's leaders share one salt and tell each other what they find, so choosing shards hides nothing, and a cell that comes through all counts once.
A leader also tells its twin who holds the most cells, or that client could make cells in one region and keep them alive in the other.

**Cost.** A leader unpacks every span, and the survey takes about 12 ns an event more. Each leader sends each of the others one message a second, from cluster version 3.
One client alone now stops at two thirds of the cells, as the guide always said. It used to get the first half free.

**What the estimates miss.** Something that is kept alive is charged up to double in its first life, and again after a change of leader. A client that has stopped is charged less and less until its cells leave.
With two tokens, one can make cells and the other keep them alive, since an event for a known cell is never refused. The two then came to hold more than their shares, which was [SEC-11](SEC-11-two-clients-hoard-cells.md).

**Tests.** In internal/log/shard: `TestCellsThatAreKeptAliveStayCharged`, `TestWindowsAreHeldByWhoseEventsAreDearAndNotWhoseAreMany`, `TestAClientIsNotBlamedForWhatComesThroughOtherShards`,
`TestACellThatComesThroughEveryShardCountsOnce` and `TestCellsThatAreKeptAliveInTheTwinAreHeldHereToo`. In internal/admission/budget: `TestASurveyCountsWhatIsDistinctForAsLongAsItIsKept`.
