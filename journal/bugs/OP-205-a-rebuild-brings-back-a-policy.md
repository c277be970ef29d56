# OP-205: The rebuild of old disks puts their left-out policy in force

- **Found by** the check of operators' tools, on real processes.
- **Showed as** a cell with 100 riders and no driver that stayed at 1.0 under a healthy status, since the policy read a lost signal.
- **Cause.** A log that started over kept its register. Once refilled, it shipped that past the filters for a tail. Those filters also let through any valid policy, lifting of a cap or horizon that the restore had taken back.
- **Fix.** A log that has drained by replaying its tail starts over with no register; the twin has confirmed that register's digest by then. An ordinary drain confirms no digest, so it keeps the register. From a superseded log, policies and liftings are taken only if they never crossed, as events are. Its horizon is never taken. The rule of [OP-202](OP-202-old-disks-bring-settings-back.md) is now for superseded logs alone, since no restore has taken back a paired log's settings.
- **Cost.** One field in an entry. Every shipment of log 0's tail has the register.
- **Test.** `TestARebuildBringsBackNoPolicyThatWasLeftOut`, `TestOldDisksBringBackNoPolicyThatARestoreTookBack` and `TestASupersededLogBringsOnlyThePoliciesAndLiftingsThatNeverCrossed`.
