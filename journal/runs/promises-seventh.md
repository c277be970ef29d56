# The check against the promises, from 0c22baed to 89f9587e

This is [the same check](promises.md) against [the list](../../test/promises/PROMISES.md), which gains P75 to P77. It was made apart from the work on the product.
The commits are **A** 0c22baed, **B** 93602360, **C** 68beb1ed and **D** 89f9587e. **Later commits were not checked.**

Every node was its own process on one machine, with its data in memory. At C and D a cluster and its clients had three CPUs; at A they shared busy ones.
Standbys were passive by `--passive-standby-from 0`, but for the runs marked \*, which had the default. In the three with "busy" in their names, 100,000 events a second made them passive.
No run lost an acknowledged event, counted one twice, gave a wrong window or signal, or took an epoch back, beyond what its scenario excuses.

## What broke

| run | what |
|---|---|
| `changes_in_trouble+signals` at A and C (P77, P36) | A power cut of both regions undid a handover for good, and status said healthy. By hand, it also left the zone of an interrupted `zone move` split. [Mended](../bugs/ZONE-1-a-renewal-undoes-a-handover.md), and held at D. [A related bug](../bugs/ZONE-2-a-home-that-changes-back.md) is open |
| `restart_under_overload`\* at D (P74) | In a flood of HTTP reads, 1.5% of events were acknowledged in time in the worst 10 s of a run with restarts; [the last check](promises-sixth.md) had 8%. For 45 s each region always had a source without acks and a cell without a price for over 3 s. The senders were short of CPU too. It recovered by itself, with a right recount, which is all that the scenario judges. Not traced |

## Failures that changed a new script

All were at A.

| run | what | change |
|---|---|---|
| `idle_power_cuts`\* | East lost power in a cut, and its own watermark was then 201 ms below one that west had given. [A dormant log's may go back](../../docs/concepts/watermarks.md#reading-your-own-writes) to the twin's last receipt | In a cut, a region's own watermark is held to what the twin gave 1 s before the cut. No other may fall below the twin's |
| The same run | It owed acks, with no sender on | The senders start before the end |
| `idle_power_cuts` | It awaited health while clocks were 1.8 s slow | They are put right first |
| `several_at_once+signals+windows` | One price of 1,926 was 2.3, with a watermark that covered an event which made the target 1.1. It was read 20 ms after its own date, when no further step was due. **That explanation is from the code, and was not proved** | A price passes for 1 s if it is dated after its watermark. Every publication must now step toward its own recounted inputs |

With one value falsified in 15% of the batches, `signal_wrong`, `signal_inputs` and `signal_price` all failed at D, so the new rules can fail.

## What held

- **A:** `age_limit_edge`, `cap_in_failover+signals`, `etcd_down`, `files_with_gaps`, `http_framings`\*, `identities`\*, `one_disk_full`, `ordinary_trouble+windows+areas`, `rescale_in_cut+windows`, `upgrade+windows`\*, `upgrade_when_busy`\*.
- **B:** `dead_region`.
- **C:** `cap_in_failover:busy+signals`\* (longest pause 2.2 s), `several_at_once:busy+signals`\*, `upgrade_when_busy`\*, `rescale_in_drain+signals`\*, `idle_power_cuts`, and `drive.py --passive` with all 22 faults: 4.9 million events, and no violation of safety or time.
- **D:** `backup`, `changes_in_trouble+signals`, `frozen_in_cap_and_handover+areas`, `kafka`, `lost_region`, `ordinary_trouble+windows+areas`, `rolling_restart+signals`, `several_at_once_witness+signals+windows`, `upgrade+windows`\*, `secured.py`, `concert`, `python_client`.

The upgrades were from 49e901c7. While the benchmark started and filled the windows at C, one run had no acks for 4 s and another no fresh reads for 6 s. No scenario judges that time.

## Each promise

A letter is the latest commit at which it was checked.

| promise | verdict |
|---|---|
| P1 | held at D, by modelled power cuts |
| P2 to P7 | held at D, but for the excuses around takeovers, a rebuild and a restore. Idle regions' watermarks held at C |
| P8 to P12, P28, P33 | held at C |
| P13 | held at D |
| P14 | held at C, for a cut of 40 s only |
| P15 | held at D; backpressure not checked |
| P16, P17, P21, P24 | held at D |
| P18, P19, P22, P25 | held at C; HTTP's framings at A |
| P20, P47, P54, P63 | held at A; of P47 only one full disk |
| P23 | held at C, for clocks up to 8 s behind at a start |
| P26, P27, P29 to P32, P34, P69 | held at D |
| P36, P77 | **broke** at A, and P77 at C; held at D |
| P37, P42, P44, P46, P49 to P52, P67, P68 | held at D; of P44 only that equal regions are not said to differ |
| P41 | held at B |
| P48, P53, P56 | held at C, in the outside check; of P48 only one damaged replica |
| P57 to P60, P64, P65 | held at D |
| P61, P62 | Python's held at D |
| P70 to P72, P75, P76 | held at D |
| P74 | recovery held at D. Putting events first **broke** |

**Not checked:** P35, P38 to P40, P43, P45, P55, P66, P73, `region abandon` but in `files_with_gaps`, a cut of ten minutes, real power cuts, streams in an overload, and signals by any way but HTTP.
