# The check against the promises, from 263c8dce to 629f62c3

This is [the same check](promises.md) against [the list](../../test/promises/PROMISES.md), which gains P80 to P83. It was made apart from the work on the product.
**B** is 6dc3156d, and **A** is c499f8b3, which lacks B's last fixes of recovery. The final code, 629f62c3, adds one nil check to B, and had only [a short repeat](#the-repeat-at-629f62c3), **in which two runs broke promises of time**. Other commits go by their hashes.

Every node was its own process on one machine. Four to six lightly loaded clusters shared six CPUs; at A and B, runs with the benchmark had CPUs of their own.
A † marks `--passive-standby-from 0`. Data was in memory, or on the machine's disk where ‡ marks it.

**One run gave wrong answers**, before A. At A and B no run lost an acknowledged event, counted one twice, gave a wrong window or signal, or took an epoch back, beyond what its scenario excuses.
**P8, P56 and P74 are broken at B**, in floods on nodes that are short of CPU.

## What broke

| run | what |
|---|---|
| `abandoned_nodes_return_apart` at bb7f9021 (P7) | **For 10 s east gave 75 reads that lacked acknowledged events**, under fresh watermarks and in no gap. Status then found four ranges to differ, and a rebuild mended them. This is [PROM-30](../bugs/PROM-30-the-feed-keeps-entries-of-a-lost-history.md), fixed in B. The scenario held twice at A, which has the bug, so its pass at B shows little: the evidence for the fix is the simulator's script |
| `restart_under_overload:events` at B (P74, P8) | Six nodes on two CPUs. The crash of one node in each region paused prices for 7.2 s and acks for 6.4. After east's crash it gave no read for 13 s, and no whole one for 41; for 16 s some price, and for 43 s some source, was in a pause of over 3 s. The worst 10 s had 30% of the events in time, where 42.5% are owed. It recovered by itself, with a right recount. [FLOOD-8](../bugs/FLOOD-8-a-crash-in-a-flood.md), **open** |
| `restart_under_overload` at B (P74) | In a flood of reads, east's crash paused acks for 8.1 s and prices for 7.4; at 21d575b4, for 6.4 and 7.9. The recounts were right. FLOOD-8 |
| `drive.py --seed 1056217822` at B (P56, P8) | During `greedy`, 2 reads of an ordinary client were refused, and 61 answers were partial. The other faults broke nothing, in 4.7 million events. [FLOOD-10](../bugs/FLOOD-10-an-ordinary-client-is-refused.md), **open** |
| `drive.py --witness --passive --seed 1063604711` at A | The same, with 43 refusals, 634 partial answers and watermarks up to 3.6 s old. The other 23 faults broke nothing, in 6.7 million events |

### On CPUs that the check overfilled

At first six clusters, two of them with the benchmark, shared the six CPUs with builds, and left no idle time. These runs broke promises of time. Every count in them was right.
The first three had a binary from before added logs, which was mistaken for 263c8dce. Its passes count for nothing below.

| run | pauses reported | later |
|---|---|---|
| `one_disk_full`† | Prices, 7.1 s | Held at 263c8dce, still on those full CPUs |
| `disks_full`† | West's prices, 12.1 s | Held at c75e1c7d and B |
| `upgrade_when_busy`, and again at 263c8dce‡ | West's acks, 24 and 31 s. The nodes took 51,000 and 62,000 of 100,000 events a second | Held at B‡, alone on the six |
| `disks_nearly_full` at 263c8dce | Prices, 6.8 s | Held at B |
| `upgrade_witness:cut` at 263c8dce | Prices, 7.0 s | Held at B |
| `upgrade_then_add_logs` from 03d6772, at 263c8dce | Prices, 9.1 s | Held at B |

## Failures that changed a script

| script | what | change |
|---|---|---|
| `shuffle_override:5016113` | It abandoned one node after mere crashes. The other two had gone on, as they should, and the command refused | That case cuts the power. The same seed held at 21d575b4 |
| `upgrade` | It read a node's log after a fixed second, which a busy machine can outlast | It waits for that node to exit |
| The first reproductions of LOG-3, LOG-4 and LOG-9 | They gave `region abandon` 20 s, and it now takes over 30. Repeating it with that timeout never succeeded | A copy gave it 60 s, and passed |

The first two changes had a second reading. The first drafts of `go_client` and `signal_lost_in_restore` stopped at errors of their own, and three runs gave a binary a flag that it lacked.

## What held

- **Upgrades at B**, by the changelog's steps but for its backup, with everything resent and recounted. From 49e901c7: `upgrade_when_busy`‡ at 100,000 events a second, in which each region gave no acks for 7 to 8 s; `upgrade_witness:cut`; and `upgrade_with_kafka`.
  From the binary of 03d6772, `upgrade_then_add_logs+plain_windows`, and from that of c3c671e, `upgrade_from_1`.
- **Installs at B.** In a fresh clone: `make demo`, and the README's and the tutorial's shell blocks, with another directory. The binary and the Go client, from a source archive and from a local git URL. The Python client from a wheel, from an sdist with streams, and from that URL. Each client ran its guide's example. Go's caches were warm.
- **With the benchmark, at B:** `rush_while_a_domain_is_lost` (20,000 events and 8,400 cell reads a second; longest pause 2.2 s), `rescale_in_drain+windows`† (60,000 events) and `add_logs:busy` (100,000).
- **B:** `abandon_in_both`, `abandon_under_load`, `ack_is_durable`‡, `add_logs+windows`†, `age_limit_edge`, `backup`†, `cap_in_failover+areas`†, `changes_in_trouble+signals`†, `concert`, `damaged_everywhere`, `dead_region`†, `digest_each`†, `etcd_down`,
  `frozen_region_wakes_to_reads`, `go_client`†, `identities`, `kafka`, `kafka_mirror`, `long_cut` (ten minutes), `lost_region`, `metrics_and_export`, `ordinary_trouble+windows+areas`, `power_cut_in_cut+areas`†, `python_client`, `restart_in_cut_witness`,
  `resume_without_a_voter:empty`, `several_at_once_witness+signals+windows`†, `signal_lost_in_restore`, `survivor_restarts`†, `two_stop_one_returns`, `secured.py` and the seven trials. The history contradicted none of 100 reads of a climbing price.
- **A, and not repeated:** `cut_reads_witness`, `http_framings`, `ordinary_trouble+windows+areas`†‡, `rolling_restart+signals`†, `several_at_once+signals+windows`†, `signal_lost_in_restore:west`.
- **Between 8c43a6e3 and 21d575b4:** 55 runs, most of recovery and wrong clocks, among them `resume_without_a_voter:replace` and `:abandon`, `backlog_without_room` and `survivor_nearly_full`†.
- **The first reproductions of 03d6772's bugs**, at c75e1c7d and db666717: none has reopened. Those that start nodes by hand were given `--cluster` and `init`, and PROM-1 to PROM-14 ran as today's scenarios. LOAD-2 was left out, for its 10 GB of memory.

## The repeat at 629f62c3

Five clusters again left the six CPUs with almost no idle time. No count, window or epoch was wrong, and no node crashed. Neither failure was run again, so the lack of CPU is the likely cause and not a proven one.

| run | what broke |
|---|---|
| `ordinary_trouble+windows+areas`† (P67, P49) | After a restart of both regions, prices and whole reads took 16 s. At the end neither region gave area reads; nodes were refusing them as `overloaded` |
| `rolling_restart+areas` (P52) | Twelve pauses of over 5 s, the first of prices for 6.0 s. A rolling restart last held at A |

These held: `several_at_once+signals+windows`†, `abandoned_nodes_return_apart`, `upgrade_with_kafka`, `cap_in_failover+areas`†, `power_cut_in_cut+areas`, `go_client`†, `add_logs+windows`†, `upgrade_from_1`, `upgrade+plain_windows` from 03d6772.

## Each promise

The repeat above also **broke** P49, P52 and P67, by pauses.

| promise | verdict |
|---|---|
| P1 | held at B, by slow syncs and modelled power cuts |
| P2 to P6 | held at B, but for the excuses around takeovers, abandons, rebuilds and a restore |
| P7 | **broke** at bb7f9021. Held at B |
| P8 | **broke** at B in floods. Held elsewhere |
| P9, P10 | held at B, `/readyz` in a cut while logs are added included |
| P11 to P13 | held at B, for one node at a time. [Dozens at once](../bugs/STATE-48-dozens-of-nodes-at-once.md) break P11, and were not run here |
| P14 | held at B for ten minutes at a light load, and for a short cut at 60,000 events a second |
| P15 | held at B; backpressure not checked here, but in [the runs at the full load](three-failures.md) |
| P16 to P22, P24, P25 | held at B |
| P23 | held at B in `age_limit_edge`. Steps of the clocks held at bb7f9021 |
| P26 to P34 | held at B |
| P35 | held at B. An expired span was not checked |
| P36, P37 | held at B |
| P38, P39 | held at B for a frozen region and a restart in a cut, and at A for a dead region, a cut and a lost witness. Losing both of the last was not checked |
| P40 to P45 | held at B; that a refusal changes no data was not checked |
| P46 | held at B |
| P47 | held at B for a region's disks, and at 263c8dce for one. **Broke** on overfilled CPUs, by pauses |
| P48 | held at B for one replica and the first way out, and at c75e1c7d for the third. The second was not checked |
| P49 | held at B. **Broke** on overfilled CPUs, by pauses. [The known issues](../../docs/known-issues.md) have stops that this check didn't reach |
| P50, P51 | held at B |
| P52 | upgrades held at B, and a rolling restart at A. **Broke** on overfilled CPUs, by pauses |
| P53, P54 | held at B |
| P55 | held at B. The history's span was not checked |
| P56 | **broke** at A and B, on shared CPUs. No node ran out of memory or disk |
| P57 to P60 | held at B; a token with several prefixes was not checked |
| P61, P62 | held at B, for both clients. `Retry-After` was not checked |
| P63 | held at B for sending twice, and at 21d575b4 for files with dead letters |
| P64, P65 | held at B on a real broker, through crashes, a cut and an upgrade. Rewinds were not checked |
| P66 | held at B for `make demo` and the shell blocks. The exit codes of `bench` and `chaos` on a wrong answer, and `make test`, were not checked |
| P67 to P72 | held at B |
| P73 | held at B for a lost domain, and at db666717 for a slow disk. The load was not measured against half of the capacity |
| P74 | **broke** at B, by pauses and by goodput. Recovery held |
| P75 to P77, P79 | held at B |
| P78 | held at B. **Broke** on overfilled CPUs, by pauses |
| P80 | held at B for a voter on an empty disk, and at 8c43a6e3 for one that is replaced or abandoned |
| P81 | held at B: both regions named a gap for each of the 292 publications that `abandon_in_both` lost. `may_count_twice` was not checked |
| P82 | held at B, for a restore only |
| P83 | held at B; `--distinct-from` was not checked |

**Also not checked:** real power cuts, separate machines, the full load, and the faults that PROM-31 and PROM-32 need.
