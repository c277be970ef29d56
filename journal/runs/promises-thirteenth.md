# The promises against a record of clients' requests, at fd0a910b

Short runs at a light load, on unchanged nodes with 80 ms round trips. Several clusters shared four cores of a busy machine.
**In these runs no acknowledged event was lost outside a declared gap, none counted twice, no window was wrong, and no read of a price went back.** One small bug is new, and promises about time broke on shared cores. A verdict speaks for these runs alone: the known issues were not run again.

## Method

- **Record.** The earlier recorder and checker, unchanged: three runs of 240 s, with 41 faults. Seed 16637212 had a witness; 28095922 had skew, lost writes, old and empty disks and added logs; 92306704 had takeovers and passive standbys. Both rules that are marked "(known)" held in all three.
- **Scenarios** of test/promises, named below.
- **Script.** New scripts. One made 10,213 overlapping sends and 3,099 reuses through lost disks, cuts, added logs and a rebuild.

Most runs had their data in memory, as the machine's disk came to take 0.4 to 0.8 s for a sync. So slow syncs and lost writes came from the nodes' `--faults` file alone.

## What broke

- **[GATE-2351](../bugs/GATE-2351-an-old-refusal-is-given-again.md).** A healthy region refused a send as dormant. A script repeated it in 2 runs of 2, and on 263c8dce; its control held.
- **Times in the record.** 44 of 3,684 marks of streams were stale, 22 other calls of 36,702 were refused in a calm, 4 reads outlasted their patience, and prices paused for over 5 s at a node's return. The refusals that were looked at said `overloaded`. That fits STATE-42 and STATE-46, but was not traced. Seed 92306704 once more, beside fewer clusters, had one read refused as `overloaded` and broke nothing else.
- **P14** in `long_cut`: at the heal and a crash, the west gave no ack for 5.2 s and no price for 6.0 s. The cores were full. Once more, beside one other cluster at the heal, it held.
- **P49** in `steering_in_cut`: no price for 6.2 s, just as four other clusters started. Once more, without those, it held.

Two earlier attempts were stopped, with too many clusters for the cores, and then on the slow disk. Clusters there didn't start, or stayed unhealthy for minutes, and one rebuild took about five minutes.
Two records of the first attempt were judged all the same. They broke ten rules: those of time and recovery, and P3, as the last reads came before the drain. All of those reads that weren't `partial` agreed.

`clock_steps+windows` failed on 13 refused reads. The three that it printed asked for an end at the edge of the history or of the present, while nodes went by [a stepped clock](../../docs/reference/edge-cases.md#when-clocks-step). No count was wrong.
Four of the new scripts' checks were wrong at first, and were mended and run again: a flag of `cluster add`, the exit code of `status`, a page's request without `Origin`, and an export that was expected to fail before its rows were dropped.

## Verdicts

| promise | verdict | how |
|---|---|---|
| P1 | held in part | Record: power cuts that drop unsynced writes. Not the majority itself |
| P2, P4, P7, P16, P17, P24, P75 | held | Record: 192,629 reads, 170,746 of them exact. Scenarios |
| P3, P12 | held | Record: 78,680 final reads |
| P5, P6 | held | Record: 340,803 prices, 226,287 reads and 23,702 lines of streams |
| P8 | held | Record: 7,453 reads in a calm. Not in the stopped attempts |
| P9, P10 | held | Record: 6,034 prices in cuts; `long_cut` |
| P11 | held | Record, at a light load |
| P13 | held | `concert`: 49,974 events a second, and the slowest ack took 135 ms |
| P14 | **broken** on full cores | See above. Ten minutes, at a light load, with no double count |
| P15 | held in part | By P5 under pauses. Not checkpoints under backpressure |
| P18, P19 | held in part | `identities`. Not every kind of bad request |
| P20, P21, P22 | held | Record: 44,077 sends, 89,934 waiting reads. No cut past the age limit |
| P23 | held in part | `clock_steps+windows`: counts and order, under steps of 1.8 s to an hour. See above |
| P25 | held in part | Record: REST alone |
| P26, P27, P33, P76 | held | Record: 20,495 steps, 21,243 inputs. No deadband or `policy check` |
| P28, P36, P38 | held in part | By P5, P6 and P27 in the record. Not their own times |
| P29 | held | Record: 24,444 lines |
| P30, P31, P32 | held | Record: 28,061 prices under a cap; `steering_in_cut` |
| P34, P69, P91 | held | Record: 241,597 given prices, 5,635 `at_ms`, 25,621 scans |
| P35 | held | Script: exports that succeeded were whole; those of the future, of an expired span and in a cut failed |
| P37, P41 | held | Script: no price after an outage until the takeover. Record |
| P39 | held | `witness_in_cut` |
| P40, P42, P43, P67, P68 | held in part | `abandon_under_load`; the script's rebuild; the record. No interrupted rebuild |
| P44 | held in part | `compare` passed. No difference was planted |
| P45 | held in part | Script: five other settings were refused, and no file changed. No unreadable data |
| P46 | held | Record: empty and old disks, and removals |
| P47 | held | `disks_nearly_full`; the record |
| P48 | held in part | `damaged_everywhere`, by its first way out |
| P49, P74 | **broken** (GATE-2351, and on full cores) | Status was healthy again after all 41 faults. No flood |
| P50, P51 | held | `backup` |
| P52 | held | Script: two rolling restarts with no pause of 5 s, and an upgrade from 263c8dce. None in a cut |
| P53 | held | Script: `add`, `remove`, `down` and `up` |
| P54 | held | `etcd_down` |
| P55 | held in part | `/readyz` under faults. No metrics |
| P57, P58 | held | `secured.py`. No token ran out |
| P59 | held | `secured.py`. Script: a new authority, certificates and key, beside a sender |
| P60 | held | Script: foreign origins and hosts. `secured.py` |
| P61, P62 | held | `go_client`, `python_client` |
| P63 | held | Script: a bad last record; a file sent three times. No run failed half way |
| P64, P65 | held | `kafka`, on a real broker |
| P70, P72, P80, P83 | held in part | Record: 1,169 areas; `cap_in_failover+areas`. No circles or keep-alives |
| P71 | **broken** on shared cores | Stale marks, as above. No gap in 11,588 lines |
| P73 | **broken** on shared cores | Once, with passive standbys. Script: a slow disk cost under 5 s |
| P77, P86, P87 | held in part | `changes_in_trouble+signals` alone |
| P78 | held | `add_logs`; the record |
| P79 | held | `digest_each`. Script: 3,099 reuses were refused |
| P81 | held in part | Script, in Python: six nodes' crashes or pauses, a cell outside, and a cut |
| P82 | **broken** on shared cores | Patience, as above. All 45,205 reads were complete |
| P84 | held in part | Script: Python's watch, held up past a cap |
| P85 | held | Script: caps, a rule, exports and reuses. Not the sink |
| P88 | held in part | `signal_lost_in_restore` alone |
| P89, P90 | held in part | Script: two caps under one ID in a cut, their lookup and their lifting. No policies |
| P94 | held | `kafka_mirror`. Script: three overlapping files |
| P97 | held | Script: 432 windows and 4 settled prices |
| P98 | held in part | Script, in Python: eight kinds of bad event, and three forks. No `maybe_stored` |
| P99 | held in part | Script: ten commands and Python, with proxy variables set. The nodes' own addresses were open too |
| P100 | held in part | Script: `init` beside data, and another cluster's directory. No interrupted `init` |
| P101 | held in part | Script: each of three domains was lost. No unsafe plan was made |
| P102 | held | Record; `cap_in_failover+areas` |
| P103 | held in part | Script: from version 4 alone |
| P104 | held | Script: 1,505 listings, and a reserved page through a crash |
| P105 | held | Script: a disk that takes 1 s to sync |
| P106 | held in part | Script: nodes alone |
| P108 | held | Script |
| P56, P66, P92, P93, P95, P96, P107 | not checked | [The last check](promises-twelfth.md) has these |
