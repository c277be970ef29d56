# REC-56: The simulated operator cures too much

A review of the judges' excuses found it. Each of these stands for a limit of the product, and can go only with that.

| excuse | state |
|---|---|
| `epoch_after_restore` | Gone, with [REC-13](REC-13-a-restore-under-earlier-clocks.md) |
| `epoch_order` | Needs an operator's false word, and ends when the regions are found equal |
| `never_recovers`, `wipe_after_wrong_clocks` | Left: commit time can't go back |
| `empty_one_history`, `log_refused` | Not narrowed here. Each needs an abandon or a restore |
| `rebuild`, `order_refused` | One rebuild excused the first for good, and one abandon the second. They now end with the rebuild, and when the regions are found equal. A region that was both restored and abandoned keeps them |
| `lost_order` | Any loss in either region excused every order, for good. Now the order's own region must lose entries after its ack, and before it crossed. `TestOnlyALaterLossExcusesACapThatHadNotCrossed` shows that |

The first narrowing of `lost_order` failed seed 257100031. A policy crossed, its region was resumed on older disks in a cut, and a late copy was stored anew there.
That takes an operator's false word, and the region can't know of the first. So a late copy, and nothing else, is excused until the regions are found equal.

[The table](../../docs/reference/excuses.md) has those that are left, and `scripts/simulate` counts their uses.
