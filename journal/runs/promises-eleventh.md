# The promises against a record of clients' requests, at d6372445

Fifteen recorded runs of 1 to 12 minutes, on 6 to 10 unchanged nodes with 80 ms round trips, nearly all at a light load.
**No acknowledged event was lost outside a declared gap, none counted twice, no window was wrong, and no read of a price went back from an earlier read.** One small bug is new: PROM-501.

## Method

- **Record.** The earlier recorder and checker, unchanged. Runs 1 to 3 (seeds 50117, 50229, 50341; 63 faults) shared four saturated cores. Runs 4 and 5 (50453, and the first 270 s of 50229) had CPU to spare. Run 6 (50677) was a concert. The counts below are of runs 1 to 4.
- **Ledger.** A new recorder and judge, in nine runs. Each event's fare is a power of 4, so every read says which events it holds, and how often. It has REST calls, streams, cursors, caps and two Python clients.
  Its faults: 3 upgrades from 263c8dce, 7 abandons, 8 lost regions (in 3 the old disks returned), 3 regions put back, 4 restores, 15 wrong or stepped clocks, false takeovers, and crashes, pauses and cuts inside those. One run had TLS.
- **Single.** The likeliest case, once.

## What broke

- **Runs 1 to 3 broke 6, 8 and 11 rules**, under P8, P9, P10, P22, P29, P71, P73, P74, P82 and P83. The cases that were looked at were late, partial or refused answers, as in STATE-46. In runs 4 to 6 no rule broke. The two rules marked "(known)", which are PROM-102, broke in no run.
  One of P71's, that a stream's watermark holds for all its cells, is not about time. Both cases that were looked at were snapshots taken after the checker's history ends, so it can't know that those cells had returned to 1.0.
- **PROM-501.** When a region's clocks are set back by 240 ms, a watch gives a publication up to 80 ms before it is in force, and a later read gives the one before. It showed in 3 runs of 3, and on 263c8dce; the control holds. `tail.deliverDue` waits by the node's timer, and reads go by the holder's clock.
- **In upgrades**, nodes still on 263c8dce showed its PROM-102, and repeats like PRICE-104's. They also refuse an upgraded node's history cursor as `invalid`.
- **The ledger's own faults.** Its first run lifted caps too early, so its cap rules are void. Two runs read the final history while prices still moved. One left the witness stopped, and later without the new authority. One judged `partial` without allowing for its skew.

## Verdicts

| promise | verdict | evidence |
|---|---|---|
| P1 | held in part | Power cuts that dropped unsynced writes. Not the majority itself |
| P2, P4, P7, P16, P17 | held | Record: 383,000 reads. Ledger: 1,203,000 |
| P3, P12 | held | 281,000 final reads, at every node |
| P5 | held | 1.3 million prices |
| P6 | held | 857,000 reads and 94,000 lines of streams, but for 263c8dce's nodes. False takeovers are judged by P62 alone |
| P8, P73, P74 | held with CPU to spare; **broken** without | Record. No domains, and no planned overload |
| P9, P10, P22, P82 | the same | Record: 29,000 calls and 50,000 prices in cuts. Starved, a cell had no price for 18 s. No region gave the other's |
| P11 | held | Record: rescales, also in a concert |
| P13 | held in part | Two nodes added and two removed in a concert of 1.7 million events: roughly 40,000 a second in each of two cells |
| P14 | held in part | Cuts of about two minutes, not ten |
| P15 | held in part | Pauses, by P5. Not checkpoints under backpressure |
| P18 | held | Single: eight kinds of 400 and two of 413; nothing was stored |
| P19, P79 | held in part | Single: 54 reuses across a page's edge, in both regions. No clash |
| P20, P21 | held | Record: 117,000 sends |
| P23 | held in part | Ledger: counts and the order of reads under 15 faults of clocks, each put right within 20 s |
| P24, P75, P76 | held | Record: 383,000 reads, 55,000 inputs |
| P25 | held | REST; gRPC streams by the Python client; single for Connect |
| P26, P27 | held | Record: 50,000 steps |
| P28, P36, P37, P41 | held in part | By P5, P6, P27 and P73. Not their own times |
| P29 | **broken** (PROM-501) | Order held in 48,000 lines. Starved watches caught up late |
| P30, P31, P84, P85 | held | Record: 48,000 checks under a cap. Ledger: about 57,000 in eight runs, with products, Python's watches and mirrors |
| P32, P90 | held in part | Caps with an `id`, set and lifted in cuts. No rival policies or IDs |
| P33 | held in part | Record: formulas and smoothing. No deadband or `policy check` |
| P34, P91 | held, but for cursors in an upgrade | 1.1 million prices were on record; 52,000 against cursors, through gaps. No expiry |
| P35 | held in part | Single: 9,772 rows had a sample's first publications |
| P38, P39 | held | Once each: the longest pause of a price was 4.4 s and 2.5 s |
| P40, P42, P43, P51, P67 | held in part | Ledger: every order succeeded, and counts ended exact. Old disks' events returned, 3 of 3. Not status's wording, nor the times |
| P44 | held in part | `compare` passed after every run. No difference was planted |
| P45, P100 | held in part | Single: seven wrong flags were refused and changed no file; a second `init` failed |
| P46, P49 | held | Record: healthy by itself after 84 faults |
| P47 | held in part | Record: brief full disks |
| P50 | held in part | One region's copy restored both. Zones weren't moved first |
| P52, P103 | held | Three upgrades with crashes inside. Twelve stops took 10.5 s at most. Version 4 refused new files and changed none. No earlier version |
| P54 | held in part | Single: etcd frozen, and a crash. Not an empty one |
| P55, P105 | held in part | Single: a slow node failed `/readyz` in 5 s, and passed again. No metrics |
| P57, P58 | held in part | 385 calls by scope, also by Connect and `/regions/`; three ports. No token ran out |
| P59 | held in part | A revoked token's five streams ended in 1.2 s. Nodes changed to a new authority with acks paused for 0.8 s at most; the old one wasn't taken out |
| P60 | held | Single |
| P61, P62, P98 | held in part | Python: 297,000 prices in order, and exact producers in the four runs without gaps. Go, by test/promises/goclient: 568,400 events, exact. No `fork` |
| P63 | held | Single: 200,000 records sent thrice across a cut; a bad last line stored nothing |
| P64, P65, P94 | held in part | A real broker, two sources and a sink, through eight faults and crashes: 6,398 records with copies, 2,194 prices. No dead letters, mirror or rival identity |
| P68 | held | Ledger: each of 394,000 missing acks in reads lay in a gap that the read listed. `lives` ended equal; not when it changes |
| P69 | held | Record: 418,000 `as_of_ms`, 10,000 `at_ms` |
| P70, P80 | held | Record: 2,763 areas. Single: circles, also at both poles and the antimeridian. No pages |
| P71, P83 | held with CPU to spare; **broken** without | Record: 12,000 lines had no gap. Ledger: 1,218 last values of lasting streams and mirrors after faults |
| P72, P81 | held in part | Ledger: 126,000 prices of mirrors. No cell outside the area |
| P77, P78 | held in part | Declarations in a calm; logs added in cuts and crashes. No tagged sources |
| P88 | held in part | Single: a restore took a signal back, and the next was counted apart. No packed batches |
| P97 | held in part | Single: 252 windows. No prices |
| P99, P101, P104, P106, P108 | held in part | Single: `/regions/west`; a node down; a reserved page; a node's signals; an unconfirmed takeover and a needless abandon |
| P102 | held | Four runs with passive standbys |
| P48, P53, P56, P66, P86, P87, P89, P92, P93, P95, P96, P107 | not checked | |

## Leads

- Once, under skewed clocks, both Python mirrors refused as stale 4 s after zones had gone home from a rebuild, while status was healthy. It was not traced.
- On starved cores a snapshot took 8 s to open, and its first watermark was 73 s old, and partial.
