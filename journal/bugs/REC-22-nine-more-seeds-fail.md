# REC-22: Nine more of 36,000 seeds fail

Found by [the long checks](../runs/long-checks.md#seeds) at 6dc3156d. Later changes have moved every run, so a seed that passes now shows nothing.

| seeds | what | state |
|---|---|---|
| 1512003311, 513009294 | [LOG-52](LOG-52-a-checkpoint-of-logs-that-a-restore-took-back.md) | Fixed; that file has the cost and the test |
| 513009214, and perhaps 1513015790 | [LOG-901](LOG-901-an-added-log-waits-for-lost-entries.md) | Fixed |
| 513013785 | LOG-901 too, as its replay at 43efeeb6 shows: one founder was down, the leader's disk went back, and the third reports lost entries | Fixed |
| 1513007445, 1512011813 | [JUDGE-18](JUDGE-18-two-histories-left-unsettled.md) | Fixed |
| 12012708 | [JUDGE-19](JUDGE-19-a-duplicate-acknowledged-in-a-gap.md) | Fixed |
| 12004468 | [JUDGE-16](JUDGE-16-recovery-is-timed-during-an-outage.md) | Fixed |
