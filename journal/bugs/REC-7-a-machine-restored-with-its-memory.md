# REC-7: A machine that is restored with its memory vouches for its old disk

**Found** in a review of the recorded limits. It was never shown on a real hypervisor.
Two replicas acknowledge an entry. One goes down, and the other is restored to before the entry. Its mark fits its disk, so it and the third go on without the entry, and with no gap.

**Cause.** A mark was bound only to the boot ID, which a restore keeps.

**Fix.** A restore leaves two traces, and either now voids the proof, so that the log waits for every replica.

- The time of day moves on and the uptime doesn't. The marks' file records their difference, and a replica that is running breaks no tie once only the time of day has lapsed.
- A container's restore writes its tmpfs anew. The file records its own inode.

| option | why not |
|---|---|
| The hypervisor's generation ID | Most kernels use it only to reseed their random numbers, and no hypervisor was at hand to test with |
| Marks that expire | Two crashed nodes beside a dead one would wait after any long repair |
| Such a replica forgets its earlier IDs | Tried first. A survivor whose slow clock was put right then needed a second `region abandon` |
| A gap at each election that lacks a replica | Ordinary crashes would declare losses |

**No fix is possible** if the restore moves both clocks alike, or the node votes before its time of day is put right. Take a run in which the machine was only paused at the moment of the copy, and the entry was never made.
Each of the two replicas that are up has the same memory, disk, clocks and messages in both runs. In that one, a single node is down and nothing is lost, so the log must go on.
`--run-dir ''` gives that up, for a node that starts after the restore.

**Cost.** After a step of its clock by over 2 s, a node's next crash counts as a reboot. If most replicas are suspended for 30 s, or their clocks jump as far with no twin to object, the log waits for one that is down.

**Tests.** `TestARestoreLeavesNothing` and `TestReplicasWhoseUptimeStoodStillWaitForTheThird`. The case with no fix is among [the assumptions](../../docs/guarantees.md#disks-and-machines), and `TestARestoredMachineLosesNoEventUnlessItsMemoryGoesBackToo` shows both sides of it.
