# Checks of version 5 from fd0a910b on

[The record](promises-thirteenth.md), [the upgrades](upgrades-to-version-5.md) and [a fresh clone](fresh-clone-of-version-5.md) have their own files.

## What the fixes cost

263c8dce and 0ec9a5b0 ran in turn, [as before](second-checks-of-version-5.md#what-the-fixes-cost), with four streams open. Every recount was right. The streams' waits were not kept.

| | way in | 263c8dce | 0ec9a5b0 |
|---|---|---|---|
| Thousands of events per CPU-second | Go | 213, 260, 282 | 210, 214, 214 |
| | HTTP | 101, 104, 106 | 94, 95, 91 |
| Ack p99, ms | Go | 59, 59, 59 | 59, 59, 58 |
| | HTTP | 60, 60, 60 | 62, 62, 62 |
| Read p99, ms | Go | 8, 10, 11 | 8, 9, 9 |
| | HTTP | 10, 10, 10 | 10, 10, 11 |
| Memory, MiB | Go | 2695, 2706, 2719 | 2998, 2934, 2786 |
| | HTTP | 3120, 3196, 3159 | 3222, 3063, 3253 |
| Disk, MiB | Go | 969, 1045, 968 | 1011, 938, 950 |
| | HTTP | 958, 944, 963 | 1315, 1142, 1153 |

## CI at eb7094b8

26 steps of 27 passed. Four cases of `TestChaosCatches` failed, with clusters that were stuck or never ready. Other clusters ran on three of that lane's four cores for twelve minutes.

## Leads that nobody has tried

- With LOG-2052's fix, a leader that dies just after an event that disputes a leap may take that knowledge with it. The hold could then end early.
- A topic with no mapping takes actors that a float has rounded, which `send` refuses.
- Five or so schemes of version 4 may together cover every announced bit, and stop a source whose mapping gains an event.
- `TestWhatVersion4BeganIsFinishedUnderItsReading` failed twice under the race detector on three busy cores. It passed on eight, and in CI.
