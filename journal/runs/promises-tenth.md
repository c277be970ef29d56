# The promises against a record of clients' requests, at 43efeeb6

Twelve runs of 5 to 10 minutes played 153 faults on 6 to 10 unchanged nodes, at a light load, with 80 ms round trips. Up to four clusters shared four cores, so promises about time were only lightly tested.
**No acknowledged event was lost outside a declared gap, no read of counts had one twice, no window was wrong, and no read of a price went back.**

## Method

- **Record.** `run` records REST calls and streams, and `recorder check` holds them to a recount. It now judges gaps: a read may lack only the acks in the gaps that it lists. Senders resend each gap, and those events must then count once. That part of the checker has not been tried on a spoilt record.
- **Probe.** `probe.py` adds bad requests, reused identities, clashes, caps, declarations and lookups in eleven runs. Where disks are given up it leaves out most checks for loss. In one such run those were left on by mistake, and failed; the cases that were looked at lay in gaps.
- **Single.** `singles` tries the likeliest case of a promise, once. `clashes` gives the regions different versions of 4,495 sources in cuts.
- **Faults.** Kills, pauses, clean stops and power cuts; empty, old, damaged, slow and full disks; cuts of one way or both, one of ten minutes; partitions in a region; rescales, moves, added logs, takeovers and resumes. Also 12 abandons, 6 restores, 7 regions put back to a copy, 15 lost regions and 40 rebuilds, many with a second fault inside. Three runs had a witness, three passive standbys, and one five replicas with clocks 240 ms apart.

## Verdicts

| promise | verdict | method |
|---|---|---|
| P1 | held | Record: 3 power cuts that dropped unsynced writes. Not the majority itself |
| P2, P4, P7, P17 | held | Record: 1,048,000 reads, 831,000 of them exact; 249,000 acks |
| P3, P12 | held | Record: 337,000 final reads, at every node |
| P5 | held | Record: 2.0 million prices |
| P6, reads | held | Record: 1.2 million |
| P6, streams | **broke** (PROM-102) | Record: every run |
| P8 | held | Record: 12,600 reads in a calm |
| P9, P10 | held | Record: 59,000 calls and 139,000 prices in cuts; 2.2 million `partial` flags |
| P11 | held | Record: a few rescales, at a light load |
| P14 | held at a light load | Record: one cut of ten minutes, with an age limit of four |
| P15 | held | Record: pauses, by P5. Not checkpoints under backpressure |
| P16, P24, P75 | held | Record: 1,048,000 reads, present and past |
| P18 | held | Probe: 4,600 bad requests. Not 413 |
| P19, P79 | held | Probe: 2,500 reuses and 1,600 resends; `clashes`; single, in the twin and after a rebuild. See the leads |
| P20, P21, P22 | held | Record: 369,000 sends, 393,000 waits |
| P25 | held for REST | Record, and 93,000 of the probe's refusals. Not gRPC or Connect |
| P26, P33, P76 | held | Record: 132,000 steps, 142,000 inputs. Single: a deadband. After an abandon, 18 partial prices with a watermark of 1 had inputs beyond a recount, as the edge cases allow |
| P27, and P34's cursors | **broke** (PRICE-104) | Record: one publication was listed twice in each of two runs, after a rebuild and after a crash of both regions |
| P28 | held | Single: `not_owner`. Record: as P73 |
| P29 | **broke** (PROM-102) | Record: watches gave what came before they opened. Their order held in 231,000 lines |
| P30, P31 | held | Record: 111,000 and 33,000 prices. The breaches that were looked at, all in one run, were of a cap that was lost with its region's disks |
| P32 | **broke** (PROM-202) | Status omits a policy that lost to large ones. The rest held: probe, single |
| P34 | **broke** (PROM-204) | A history ends on an overruled price after lost disks return. All of 1.05 million given prices outside gaps were on record |
| P35 | held | Single: whole, expired, future and cut spans, by exit code. Not the rows |
| P36, P37, P38, P41 | held in part | Record, by P5, P6 and P27. Not the times |
| P40, P42, P46, P49, P50, P51, P67 | held in part | Record: every command succeeded, and the cluster was healthy and exact after each fault. Not status's wording, nor the times |
| P42, its time | slow (PROM-201) | Three to four times as long on a link under 2 MB/s a log |
| P44 | held in part | `compare` passed after every run, and status asked for the rebuilds. No silent difference was planted |
| P47, P48, P52 | held in part | Record: 5 full disks, 5 damaged nodes, one rolling restart. Not damage to every replica, nor an upgrade |
| P56 | **broke** (PROM-203) | Early events take 94% of the room for windows |
| P68 | held | Record: 1,048,000 reads. Probe: `lives` and gaps end equal. Not when `lives` changes |
| P69 | held | Record: 769,000 `as_of_ms`, 15,000 `at_ms`. The mismatches that were looked at were PROM-204's rows |
| P70, P80 | **broke** (PROM-101) | Record: cells from outside the area. Not circles |
| P71, P83 | held, but for freshness | Record: 49,000 lines, apart from PROM-204's rows. In one run of 12 logs on shared cores, 95 marks in a calm were over 2 s old. That looks like STATE-46, and was not traced |
| P73 | held at a light load | Record: single nodes. No domains |
| P74 | not checked in an overload | 1 of 53,000 calls in a calm was refused, in that same spell |
| P77, P86, P90 | held | Probe: 414 declarations, 6,800 caps set or resent; single |
| P78 | held in part | Record: counts were exact with logs added in cuts, crashes and rebuilds. Not `/readyz` |
| P82, P91 | held | Record; single for `too_old`. Not `skipped` |
| P87 | held in part | Single: longer histories, also after a rebuild and a restart |
| P89 | held | Probe: 1,400 policies, 6 caps |
| P102 | held | Record: three runs with passive standbys |
| P92, P99, P104, P108 | held in part | Single; the probe had 2,000 listings. Not LOG-102's case |
| P13, P23, P39, P43, P45, P53 to P55, P57 to P66, P72, P81, P84, P85, P88, P93 to P98, P100, P101, P103, P105 to P107 | not checked | |

## Leads

- After a clash, resends of acknowledged batches got 409 if those had overlapped their own region's earlier batches. Counts stayed right. The page on identity may not allow all of these.
- The first step after a rebuild can publish with a watermark of 0.
- An ack's `commit_ms` is the highest of its logs', so it could lie outside the narrow gaps of `MergedTail` and `DeclarePassedOver` (read).
- Earlier leads that were not run: `lives` through `Life.StartOver`, a cursor that was given with `to_ms`, `EIO`, and the memory of snapshots, of swept cells and of a history of days.
- Once, during a restore, an area's read that was not partial left out a cell that the final history has at 1.1. It may be PROM-101. It was not traced.
