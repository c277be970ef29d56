# OP-103: A second restore takes epochs back under right clocks

- **Found by** the check of operators' tools, on real processes.
- **Showed as** zone terms that fell by 138 to 200, after four restarts of both regions between two restores.
- **Cause.** A restore's term gained one a second, and nothing held the strides after it to that pace.
- **Fix.** No price is given under a term until a restore would pass it. [The design](../restores-and-epochs.md) has the options.
- **Cost.** Restarts just after a restore can hold prices up. Events go on.
- **Test.** `TestASecondRestorePassesTheEpochsOfQuickRestarts`. The simulator's excuse `epoch_after_restore` is gone.
