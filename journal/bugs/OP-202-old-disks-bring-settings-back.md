# OP-202: Disks from before a restore put their settings back in force

- **Found by** the check of operators' tools, on real processes.
- **Showed as** a price history that went back to the 5 s which the restore had undone, and was dropped.
- **Cause.** A returning tail's catalog was taken whole, for the sake of its signals and products.
- **Fix.** Only those are taken. Settings and moves stay the survivor's, under a later time than the tail's, so that the tail's nodes follow too.
- **Cost.** A change of settings that only a refused log holds is not brought back.
- **Test.** `TestAReturningTailBringsBackNoSettingOrMove`.
