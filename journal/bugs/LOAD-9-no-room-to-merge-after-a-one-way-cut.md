# LOAD-9: a cut in one direction left no room to merge

**How it showed.** `TestTheBacklogOfAOneWayCutDrainsOnFullDisks` failed at aa3ac818, and passed at later commits only by its seeds. After the heal the backlog began to drain, and stopped for good.
In some runs the replicas then ran out of room, and elected leaders without end. Nothing was lost.

**Cause.** A log that hears its twin rested at a quarter of the reserve ([LOAD-4](LOAD-4-full-node-never-mends.md)), which is just where merging stops. So the drain had only the room that the twin's releases freed.
But the twin releases nothing past a reused identity until this log has merged the other version. One early in the cut made each wait for the other.

**Fix.** A log whose twin is admitted, and has given it nothing to merge for two rounds of checkpoints, rests at half the reserve, as in a whole cut.
A log whose twin is empty, dormant or refused still goes on to a quarter, as it must take the order that mends the twin.

| that script, under other seeds | stuck |
|---|---|
| at aa3ac818, in five chosen to include two known failures | 2 |
| at 02d7bfe5 | 1 of 32 |
| with the fix | 0 of 48 |

**Cost.** In such a cut, prices stop with 256 MiB free and not 128. Two versions with more than 128 MiB of backlog between them still need room, as LOAD-4 says.

**Test.** `TestAOneWayCutThatBeginsWithAClashDrainsOnFullDisks` in internal/harness/sim. Both its seeds were stuck before.
