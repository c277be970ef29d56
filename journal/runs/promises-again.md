# Part of the check against the promises again, at d5c3c56

[The whole check](promises.md) was made at 814baf6. More mends followed, so the scenarios that meet them were run at d5c3c56, independently of the mends.
Every node was its own process. Six to ten clusters at a time shared eight cores. Each case ran once, and none failed.

| what | cases | result |
|---|---|---|
| Overrides | `abandon_then_old_disk` (also `:empty`), `abandon_under_load`, `abandoned_nodes_return`, `export_after_abandon` | held |
| Lost and damaged disks | `lost_node`, `lost_region`, `empty_region_in_cut`, `damaged_everywhere` (also `:abandon`) | held |
| Full disks | `one_disk_full`, `disks_nearly_full`, `disks_full` | held |
| Backups and moves | `backup`, `restore_elsewhere`, `new_addresses`, `stray_disk_after_restore`, `backup_beside_twin` | held |
| Clocks | `region_boots_wrong`, `node_boots_wrong`, `clock_steps` | held |
| Restarts and clients | `restart_in_cut`, `rolling_restart`, `python_client` | held |
| First reproductions | STATE-1 (both), STATE-2, STATE-3, LOG-1, LOG-3, LOG-4, LOG-5, LOG-9, OVER-1 | passed |

Four more were written against 6a0d38a and 8bf73ac, with the same load and judge. Their scripts are not kept.

| case | result |
|---|---|
| Two of east's three nodes acknowledge alone, start without their volumes, and get them back one at a time | Held. The logs waited, and went on with the first disk that came back. |
| Two lose their disks while the third runs; `region abandon --lost-entries` | Held. Status named the command. |
| The same, but the third had been down and lacks their events | Held, with the senders' resend. |
| East restarts at new addresses while west is on empty disks, and west is then rebuilt | Held. East served meanwhile. |

Not run: a witness, mixed versions, and the simulator.

## Two changed tests

- 1b3fa78 changes no assertion of `TestOperatorCanGiveUpEntriesThatNoDiskHolds`. It waits until both replicas have given up every log, which the test's name presumes. It passed, in one run.
- The keeper's rig of 8bf73ac is as it was at 12 ranges, with the same room and limits, and adds a case of 2. That case fails without the mend in `findRoom`.
