# Failures that were recorded earlier, and left

At 03d6772 the journal was searched for every failure that is not clearly fixed. These are now [PRICE-36](PRICE-36-partial-in-calm-on-360-machines.md), [ROW-27](ROW-27-stalls-in-calm.md) and part of [STATE-47](STATE-47-a-busy-region-catches-up-slowly.md).
None was reproduced again, before or after the fixes in this folder. Nothing has been tried beyond what its page says. The numbers are the rows of that search's list.

## Freshness and time

| | what | recorded in |
|---|---|---|
| 25 | On 360 machines, 106 of 86,464 multipliers were partial in calm. The rest of that row is [fixed](ROW-25-zones-go-home-too-soon.md). | [scaling](../runs/scaling.md) |
| 27 | At the full load, acks took up to 8.6 s, and a multiplier was 2.9 s old. The disk is suspected. | [second-round](../runs/second-round.md) |
| 28 | Twenty machines stalled for 2.2 s before a cut, for a reason not found. | [catch-up](../runs/catch-up.md) |
| 30 | A restarted region refuses a few requests after 60 s, and takes up to 111 s to be healthy. Acks took 11 s in a slow restart. | [faults](../runs/faults.md) |

Each broke a promise of time, and none gave a wrong answer. All four were read again, and each needs hardware that is not at hand. The simulator gives CPU no cost and disks no contention, so no script can stand in.

- **25** may have gone with [PROM-10](PROM-10-partial-in-a-rescale.md). It takes those 360 machines.
- **27** had other work on the same disk or memory in both runs, and nothing timed the disk. An ack waits for a sync on two of three replicas, and there all shared one disk. It takes 30 minutes at the full load on a quiet machine, with syncs timed beside it.
- **28** was one stall, at 98b3198, on virtual machines whose hosts took up to a quarter of their time. The same load at fed893f had none. It takes those 20 machines.
- **30** comes of loading checkpoints on two-core machines that were over 90% busy, and is among [the known issues](../../docs/known-issues.md). At their light loads, `chaos` and the outside check allow 90 s until health. It takes separate machines at 400,000 events a second.
