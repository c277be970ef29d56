# STATE-39: a passive standby is late to relieve a starved publisher

**Open.** `TestAPublisherThatIsShortOfCPUWakesItsPassiveStandby` shows it in the simulator.

A publisher that stalls again and again is never so far behind as to count as lagging, yet its moving prices are often partial. An active standby takes its lease within 5 s.
A [passive one](../passive-standby.md) wakes only once the lateness has lasted, and must then keep up for 10 s before it bids, so it takes up to 20 s. Promise 11 allows 5.

Waking sooner has not been tried. It must not wake every standby when all nodes are short of CPU, which `TestNoPassiveStandbyWakesIfEveryNodeIsShortOfCPU` checks.
