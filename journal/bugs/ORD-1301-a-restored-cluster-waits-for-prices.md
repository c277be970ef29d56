# ORD-1301: A restored cluster waits for prices after both regions restart

**Open** for an idle cluster on several machines, and fixed for restarts that come often. The check of the [pacing of epochs](../restores-and-epochs.md) found it. 263c8dce had neither wait, and took epochs back instead.

**Restarts.** Each added 32 terms, and the clock pays for one a second, so 20 in 90 s cost 9 minutes. Such a restart now [takes the clock's term and no stride](../restores-and-epochs.md#every-cluster-is-paced).
`TestASecondRestorePassesTheEpochsOfQuickRestarts` allows 3 s for all twenty, and fails without the fix. It costs this: old disks no longer have a stride to spare if both regions' clocks are slow. [One region's](ORD-1551-a-right-twin-admits-at-a-lower-epoch.md) do no harm.

**The idle cluster** gives no price until an event bears the present time, or it has run for as long as it was down. On loopback it doesn't wait.

**Why no rule can do without that wait.** With no sender, these runs are the same to every node:

1. The cluster was down for an hour.
2. It ran for that hour, with takeovers, and has been put back on copies from before it.
3. It restarted at once, with every clock an hour ahead. The cure is a restore under right clocks.

A price in run 2 needs a term of the present clock. In run 3 the restore would not pass that term, so epochs would stay lower for good.

| way | why not |
|---|---|
| Believe the kernel, or the clocks after 2.5 minutes | Fails run 3, which 263c8dce passed |
| Take the term by counters until a sender confirms the time | Fails run 2, as 263c8dce did |
| Keep all admissions between one restore's term and the next | Restores gain one term a second, [as version 4's do](OP-301-going-back-lowers-epochs.md), which leaves no room |

**Shown by** `TestAnIdleRestoredClusterPricesSoonAfterAnOutage`.
