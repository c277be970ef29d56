# Growth from three busy nodes

**The problem** was [STATE-48](bugs/STATE-48-dozens-of-nodes-at-once.md): dozens of nodes that joined three busy ones paused acks and prices for over 10 s.
The planner already narrowed its window of moves when most nodes were new, and compared the founders only with each other. But it stopped both as soon as a quarter of the nodes had a lease.
The founders were then still full, and up to 128 moves began at once.

## What changed

1. **The planner remembers the founders** from when under half of the nodes hold anything until the region has settled. The window is what the busiest founder has to spare.
2. **No founder is marked for stalls or lag** meanwhile. A founder that is really slow keeps its duties until the moves end.
3. **No standby wakes for a late publisher** while anything moves.
4. **A trade of leases needs room in the window too.** Each join lowered the mean load, so the planner swapped publishers among the founders, and each swap had a passive standby replay the logs. There were 80 to 100 such wakes in a run, and are now 0 to 5.
5. **A node reports how busy its own cores are**, and not the whole machine's. Otherwise a node that keeps to one full core of 32 looks idle.

An earlier trial sized every window by the busiest replica of any log. One slow node would then set the pace of every repair in a large region, and an idle region lost its whole window, which scattered its leases over more logs.

## Figures

    GOMAXPROCS=1 twinsurge bench --scenario growth --join 24 --scale 0.03 --cells 20000 --sources 20 --fill 1s --settle 2s --node-cores 27 --join-cores 28-31

The three eastern founders shared one core, of which another process took 58%, so it was about 75% busy before the joins. The west, the senders and the newcomers shared four cores, two of them with other work. One run each; every recount was right.

| 24 join | longest pause, s | ack p99, s | `add_s` |
|---|--:|--:|--:|
| Before | 19.0 | 7.8 | 86 |
| 1, 2, 3 and 5 | 4.5 | 1.0 | 50 |
| The same with no bound on the window | 18.0 | 11.6 | 81 |
| The same without 2 | 1.2 | 0.7 | 59 |
| **All five** | **1.8** | 0.6 | 44 |

The window is nearly all of the gain. Change 2 showed none by itself, and stays because its test shows founders being marked without it. Change 3 was not timed by itself: that wake came 6 times in the run before the changes.
The 4.5 s fell in the first seconds, among the trades that change 4 removed; but the run without 2 had those trades too, and no such pause.

**The gate of 45 nodes was not shown.** With 45, the newcomers' four cores were 90 to 98% busy while the founders' had room, and the pause was 8.8 s. With no neighbour on the founders' core and at scale 0.02 it was 4.8 s, before change 4.
At scale 0.015, with 69% of the founders' core taken, the code before paused for 13.8 s and was done in 90. With the changes, a price took up to 4.2 s at p99 in the first 90 s; then the shared cores filled, and it took up to 4.6 s, and freshness 5.3. The growth took 120 s. A time limit ended that run before its report, so it has no longest pause and no recount.
Runs at scales 0.04 to 0.15 in which the shared cores were full collapsed, and were ended unfinished, with or without the changes. That takes more cores, or separate machines.

**The cost** is a slower growth while a founder stays over 80% busy: a sixteenth of the ranges move at a time.
