# STATE-39: a passive standby was late to relieve a starved publisher

**How it showed.** A publisher that stalls again and again is never so far behind as to count as lagging, yet its moving prices are often partial.
An active standby took its lease within 5 s, and a [passive one](../passive-standby.md) in up to 20 s. Promise 12 allows 5.

**Cause.** There were two waits in a row.

- The publisher told one pause from many by a flag that stays up for 5 s after any lateness, so it had to see the flag for 7.5 s.
- A woken range starts to serve up to a second behind. Its first tick took that for lateness, so it bid as recovering for 10 s.

**Fix.** Each range keeps the start and the end of its latest spell of lateness (`publisher/fitness.go`), and a spell of 1 s wakes the standbys. A spell can begin only once the range has been on time.
A standby whose own node has been late in the last 5 s still sleeps, so an overload of all nodes wakes none.

In 25 seeds no answer was partial at all, as with active standbys.

**Cost.** Two stalls of over half a second within 2 s now wake a node's standbys, which then count events for 30 s.

**Tests.** `TestAPublisherThatIsShortOfCPUWakesItsPassiveStandby` and `TestNoPassiveStandbyWakesIfEveryNodeIsShortOfCPU` in internal/harness/sim.
