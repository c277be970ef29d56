# The promises against a record of clients' requests, at 503877a2

Short runs at a light load, on unchanged nodes with 80 ms round trips. Up to five clusters shared four cores.
**In these runs no acknowledged event was lost outside a declared gap, none counted twice, no window was wrong, and no read of a price went back.** Two small bugs are new. A verdict speaks for these runs alone: the known issues were not run again.

## Method

- **Record.** The earlier recorder and checker, unchanged: 150 s of faults with a witness, seed 100117. A first run ended early for a missing setting of its rig, and was not judged.
- **Scenarios** of test/promises: `damaged_everywhere` (both ways out), `changes_in_trouble+signals`, `rescale_with_policies+areas`, `abandon_under_load+windows`, `backup`, `lost_region`, `dead_region`, `identities`, `steering_in_cut`, `ack_is_durable` and `bench_meets_a_wrong_sum`.
- **Chaos.** Seed 36218764: flipped bits, unseen damage, and power cuts of a node and a region, with torn writes. 57,695 events and 115,838 reads.
- **Script.** New scripts for live changes, mappings and a schema registry, once each.
- **Test.** Twelve of the project's own tests on real processes, once each. They are no independent evidence.

## What broke

- **OP-1001.** A change of settings under a `request_id` that another change has used is answered 200, and is not made. The reference promises 409. `declareSettings` remembers the ID without its content. It showed in 2 runs of 2, and on 263c8dce; the control holds.
- **CONN-1002.** Under a mapping with two `events`, `send` reports one bad record as "2 records", and writes it to the dead letters twice. The cluster's counts are right.
- **P8**, in `rescale_with_policies+areas` beside the other clusters: five multipliers were stale. The three that were looked at were just over 2 s old, and said `partial`. Once more, with the cores half idle, it held, and the oldest was 1,344 ms. That fits STATE-46, but was not traced.

## Verdicts

| promise | verdict | how |
|---|---|---|
| P1 | held | `ack_is_durable`, with slow fsyncs on a majority; chaos |
| P2, P4, P7, P16, P17, P24, P75 | held | Record: 55,852 reads, 50,559 of them exact. Scenarios and chaos |
| P3, P12 | held | Record: 29,224 final reads. Scenarios |
| P5, P6 | held | Record: 81,270 prices, 55,081 reads and 6,167 lines of streams |
| P8 | **broken** on shared cores | See above. It held in the record's 995 reads in a calm |
| P9, P10 | held | Record: 393 calls and 2,050 prices in cuts |
| P11 | held | Record; `rescale_with_policies` |
| P15 | held in part | By P5 under faults. Not checkpoints under backpressure |
| P18, P19 | held in part | `identities`: limits and reuses. Not every kind of bad request |
| P20, P21, P22 | held | Record: 8,801 sends, 32,462 waiting reads. No cut past the age limit |
| P25 | held in part | Record: REST alone |
| P26, P27, P33, P76 | held | Record: 3,773 steps, 3,997 inputs. No deadband or `policy check` |
| P28, P36, P37, P38, P41 | held in part | By P5, P6 and P27 in the record, `dead_region` and `changes_in_trouble`. Not their own times |
| P29, P71 | held | Record: 6,417 and 3,007 lines |
| P30, P31, P32 | held | Record: 5,521 prices under a cap; `steering_in_cut` |
| P34, P69 | held | Record: 53,422 given prices, 1,166 `at_ms` |
| P40, P42, P43, P50, P51, P67, P68 | held in part | `abandon_under_load`, `lost_region` and `backup`, once each |
| P44 | held in part | `compare` passed. No difference was planted |
| P46, P49 | held | Healthy again after every judged run |
| P48 | held | Script: four damaged files of one replica. Chaos. `damaged_everywhere`, by two ways out |
| P53 | held | Script: `down` and `up` kept counts and the catalog; healthy straight after `add` and `remove` |
| P55 | held in part | Scenarios: `/readyz` after faults. No metrics |
| P56 | held in part | Test: senders of endless sources and cells were refused alone. `scripts/flood`: beside 20M events a second offered for 20 s, an ordinary token had no failure or partial read, and acks took 330 ms at p99. No flood of reads |
| P66 | held in part | `bench` failed on a wrong sum. Test: the README and the tutorial. `chaos` was given no wrong answer |
| P70, P72, P80, P83 | held in part | Record: 266 areas. Scenario: 752 areas, 7,330 prices of mirrors. No circles or keep-alives |
| P73, P74 | held in part | Record: single nodes at a light load. No domains |
| P77 | **broken** (OP-1001) | Otherwise it held in `changes_in_trouble+signals` |
| P82 | held | Record: 9,996 reads |
| P86 | held | Script: 54 declarations at six nodes at once, with rivals, a crash and a cut. One catalog, and no declared name was `invalid` in the other region |
| P87 | held | Script: shortened histories stayed refused once lengthened; a new home took 0.6 s; status named outdated flags. The longer history was not left to fill |
| P89 | held | Script: 150 lookups after rival policies and cap IDs in a cut, and again after a restart. Test: after many large ones. Record: inputs |
| P90 | held in part | Script: caps under one ID in a cut were found afterwards. No lifting of those |
| P91 | held | Record: 4,914 scans. Script: `too_old`. `lost_region` |
| P92 | held in part | Script: 1,648 ms for the first policy, 125 ms for the next. Test: none begins while a range is down. PRICE-18's race was not tried |
| P93 | held | Script: two Avro schemas and Protobuf on a real broker, with a mock registry down for 25 s; 30 of 30 counted, and no dead letter. Test: topics as they are |
| P95 | held in part | Test: two Kafka clusters, a topic made again, reused offsets, and reports. No upgraded connectors |
| P96 | held in part; CONN-1002 | Script: four time patterns and zones, UTF-8 and UTF-16, conditions, two events, and numbers. Four doubtful records didn't fit. No replays |
| P107 | held | Test: `TestStrangersCannotUseUpANode` alone |
| P13, P14, P23, P35, P39, P45, P47, P52, P54, P57 to P65, P78, P79, P81, P84, P85, P88, P94, P97 to P106, P108 | not checked | |

## Leads

- A `window_end_ms` before `--history` is refused as `invalid`, and one that has been dropped as `too_old`.
- By the code, `13:00 AM` under `%H:%M %p` is read as 13:00, and a condition's `min` and `max` take `7.000` as 7, though elsewhere that doesn't fit. Neither was run.
