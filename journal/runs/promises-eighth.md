# The check against the promises, from 496acaca to f029fcb2

This is [the same check](promises.md) against [the list](../../test/promises/PROMISES.md), with two more promises: P78, on added logs, and P79, on `digest_each`. It was made apart from the work on the product.
The commits are **A** 496acaca, **B** 909950b3, whose Go code differs only in a test, **C** 27c70eda and **D** f029fcb2, which had [a short repeat](#the-repeat-at-d). **Later commits were not checked.**

Every node was its own process on one machine, with its data in memory. Up to eight lightly loaded clusters shared six CPUs. Runs with the benchmark had CPUs of their own, as listed.
A † marks `--passive-standby-from 0`. No run lost an acknowledged event, counted one twice, gave a wrong window or signal, or took an epoch back, beyond what its scenario excuses.

## What broke

In the overloads the six nodes had two CPUs, and the clients four others. A node of each region crashes, and later all of east. The scenario allows a pause of 5 s.

| run | what |
|---|---|
| `restart_under_overload` at B (P74) | After east's crash in a flood of HTTP reads, its logs had leaders again in 2.6 s. Yet for 11 s some source was in a pause of over 5 s, and prices paused for 5.0 s. Those sends were not refused: they timed out after 1.5 s, or met a dead connection. [Slow accepting](../cheap-refusals.md) would explain it, but it was not traced. The worst 10 s had 61% of the benchmark's events in time; away from the restarts, over 99% were |
| `restart_under_overload:events` at C (P74, P8) | The same for 10.3 s, and 5.9 s for prices. **A source in west, which had not restarted then, also paused for 5.2 s**, and west gave no fresh read for 14 s. Both runs recovered by themselves, with right recounts |
| `drive.py --witness --passive --seed 1500942418` at B (P56, P8) | During `greedy`, 25 requests of an ordinary client were refused, the first ones as `overloaded`, and watermarks were up to 4.9 s old. Four other clusters were starting on the same CPUs. Alone on them, with another seed, that fault held. The other 23 faults broke nothing, in 6.7 million events |
| `secured.py` at B | One node never answered its peers, so the cluster was not founded. The script discards the nodes' output, and **the cause is unknown**; it picks its ports at random, unreserved. With the output kept, one whole run and 18 foundings held |

## Failures that changed a script

Both were in `trials.py` at B. Its last recorded run was in [the fourth check](promises-fourth.md).

| trial | what | change |
|---|---|---|
| `other_settings` | It started a node without the cluster's name, which the node refused before it looked at the settings | It passes `--cluster` |
| `override` | It expected a region that lacks entries to take five events before its rebuild. [Such a log must refuse](../../docs/guarantees.md#when-twinsurge-waits), and did | East must refuse them, and west takes them. The final count is the same |

## What held

- **With the benchmark:** `rush_while_a_domain_is_lost` at A (12 nodes on four CPUs, clients on two; 20,000 events and 8,600 cell reads a second; longest pause 2.3 s).
  At B, on three CPUs each: `rescale_in_drain+windows`† (60,000 events a second) and `add_logs:busy` (100,000).
- **A:** `add_logs+windows`†, `add_logs_and_lose_region`, `bench_meets_a_wrong_sum`, `digest_each`†, `metrics_and_export`, `slow_disk:1`†.
- **B:** `abandon_in_both`†, `abandon_under_load`, `ack_is_durable`, `add_logs_witness+signals`†, `backup`†, `cap_in_failover+areas`†, `changes_in_trouble+signals`†, `concert`, `cut_reads_witness`, `dead_region`†, `every_disk_slow`†,
  `export_after_abandon`, `ordinary_trouble+windows+areas`†, `python_client`, `restart_in_cut_witness`, `rolling_restart+signals`†, `several_at_once+signals+windows`†, `slow_disk`, `two_stop_one_returns`, `upgrade+windows` from 49e901c7, `witness_in_cut`.
  So did the other five trials, those two once changed, and the README's and the tutorial's shell blocks, run with another directory.

`add_logs` goes from 2 logs to 11: in calm, beside an old and an empty disk, into a cut with crashes, and into a power cut of both regions. Sources take each tag as soon as any node gives it, and send to both regions. In the end everything is resent to both.
In `digest_each`, none of 1,848 reuses with other bounds was acknowledged: 1,833 got 409, and the rest no answer or one to retry.

## The repeat at D

| run | what broke |
|---|---|
| `add_logs+windows`† (P9, P55, P78) | **A cut caught log 5 half added, and no node of east passed `/readyz` for 11.4 s**: from the crash of one node until the heal. The survivors said `ranges are loading or catching up`; earlier, one had said `log shard 5 is 1799436807 s behind here`. Acks, reads and prices went on, but a load balancer would have dropped the region. Status called east `unavailable`, said that it "was wholly down", and offered `region resume`. The cut's moment is random, and three earlier runs held. [Since fixed](../adding-logs.md#a-cut-that-catches-a-log-half-added) |
| `restart_under_overload` (P74) | As at B: 12.4 s for acks, 5.6 s for prices, and 48% of the events in time in the worst 10 s. The recount was right |

These held: `age_limit_edge`, `cap_in_failover+areas`†, `digest_each`†, `etcd_down`, `identities`, `ordinary_trouble+windows+areas`†, `rush_while_a_domain_is_lost` (longest pause 2.5 s), `several_at_once+signals+windows`† and `secured.py`.
`kafka` was skipped, for want of Kafka or its Python packages.

## Each promise

A letter is the latest commit at which it was checked.

| promise | verdict |
|---|---|
| P1 | held at B, by slow syncs and modelled power cuts |
| P2 to P7 | held at D, but for the excuses around takeovers, abandons, rebuilds and a restore |
| P8 | **broke** at B and C in floods, on nodes short of CPU. Held elsewhere |
| P9 | **broke** at D, for `/readyz` alone |
| P10, P13 | held at B |
| P11, P12, P16 to P22, P24 | held at D |
| P14 | held at B, for a cut of 40 s only |
| P15 | held at B; backpressure not checked |
| P25, P33, P53 | held at B, in the outside check and its trials |
| P23 | held at D, in `age_limit_edge` only |
| P26 to P32, P34, P69 | held at D |
| P35 | held at B; a whole export at A. An expired span was not checked |
| P36 to P42 | held at B. The witness's slowest takeover took 4.0 s |
| P43 to P45 | held at B; that a refusal changes no data was not checked |
| P46, P49 to P52 | held at B |
| P47 | not checked |
| P48 | held at B, for one damaged replica only |
| P54 | held at D |
| P55 | **broke** at D. It held at A for the metrics of lag, backlog, checkpoints, clashes and budgets, and at B for `/readyz` in a rolling restart. The history's span was not checked |
| P56 | **broke** at B on shared CPUs, and held alone. No node ran out of memory or disk |
| P57 to P60 | held at D, and at B in one run of two; the other had no cluster |
| P61, P62 | Python's held at B; Go's not checked |
| P63 | held at D, for sending twice only |
| P64, P65 | not checked, but for the scans by cursor that the sink uses |
| P66 | held at A for `bench`, and at B for the shell blocks. `chaos`, `make demo` and `make test` were not checked |
| P67, P68, P77 | held at B |
| P70 to P72, P75, P76 | held at D |
| P73 | held at D for a lost domain, and at B for a slow disk. The load was not measured against half of the capacity |
| P74 | **broke** at B, C and D, by pauses after a region's crash. Recovery held |
| P78 | counts held at D. Readiness in a cut **broke** |
| P79 | held at D |

**Also not checked:** a cut of ten minutes, real power cuts, real disks, and an upgrade followed by added logs.
