# REC-56: The simulated operator cures too much

A review of the judges' excuses found it. Each of these stands for a limit of the product, and can go only with that.

| excuse | state |
|---|---|
| `epoch_after_restore` | Gone, with [REC-13](REC-13-a-restore-under-earlier-clocks.md) |
| `epoch_order` | Needs an operator's false word, and ends when the regions are found equal |
| `never_recovers`, `wipe_after_wrong_clocks` | Left: commit time can't go back |
| `empty_one_history`, `log_refused`, `rebuild`, `order_refused` | Not narrowed here. Each needs an abandon, a restore or a rebuild |

[The table](../../docs/reference/excuses.md) has those that are left, and `scripts/simulate` counts their uses.
