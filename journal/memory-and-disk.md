# Memory and disk with full windows

**The problem.** The full load may take 18 GiB and 50 GB. With full windows scale 0.3 took 8.5 GiB, which makes 22 to 25 at scale 1. Checkpoints grew by 1.95 bytes an event on each of six disks, which makes 56 GB in all.

**The outcome.** A copy of the windows takes a fifth less memory, and checkpoints grow a third more slowly. By extrapolation that is about 17 GiB and 45 GB. **Neither was measured at scale 1 here**: [performance](../docs/performance.md) has what was. An event costs as much CPU as before.

The machine was busy, and equal runs differed in CPU time by up to a third. Variants ran side by side.
With all changes, a cluster at scale 0.5 on 64 ranges and 2 shards did 1,248, 1,142 and 1,069 thousand events per CPU-second, in turn with 1,067, 1,149 and 979 before.
Those had a minute in the windows, no reads and their files in memory, and the later build had other changes too.

## Where a range's memory was

One range of the full load in `BenchmarkCopy`, in MiB. The cluster has 256 publishers and as many standbys.

| | publisher | passive standby |
|---|--:|--:|
| The roster: 1.6 million actors | 16.8 | 16.4 |
| Layers, their skip tables and loose tallies | 9.5 | 8.8 |
| 23,500 cells | 6.3 | 6.3 |
| Regulars, unsealed lists and the unsaved log | 2.7 | 0 |

## What each change gained

| change | bytes an event and copy | ns an event | |
|---|--:|--:|---|
| Before | 2.49 | 77 | |
| The roster is packed | 2.17 | 79 | An entry takes 8.0 bytes, against 11.2 |
| The index of cells is 44% full after a load, not 33%; a second's layer joins the two regions' counts | 2.05 | 78 | Not measured apart. With flat popularity the fuller index may cost a tenth: 133 and 99 ns, against 114 and 90. With harsh traffic it was level |
| A cut seals the late lists that have stopped growing | 2.02 | 76 | |
| Echoes' totals have an array of their own, which most ranges never make | 1.97 | | Level within the noise, in other runs |

**Packing** is quotienting. A part implies up to 12 bits of the actor, and the bucket some 5 more, so 32 stored bits tell a key of about 43: at the full load, ids below 2²⁷ or so. A bucket then holds 21 entries in place of 15.
A part with longer ids stays as it was, so **hashed ids gain nothing**: the harsh shape went from 4.25 bytes to 4.08. A part is rebuilt when a key outgrows its spare bits. If all ids leap at once, one batch rebuilds every part that it touches: by arithmetic 20 ms for a range of the full load.

**Go's collector** set aside as much again as the boards and skip tables hold, though they have no pointers. Its room now goes by the bytes that it scans. That is 0.8 GiB by arithmetic; at an eighth of the load it took only 8% off that room.

## The disk

**Why a run of 100 s left 13.5 GB, and 49e901c7 10.** Each node holds a ballast of 288 MiB, which is 1.8 GB, and each of 24 log replicas up to 128 MiB of segments to overwrite. Neither grows with time.

**What did grow was dead prices.** Steps are rewritten after eight checkpoints, and boards replaced as often. But they shared a pack with windows that live for 31 minutes, and a pack is emptied only when two thirds of it are waste.
They now go in a pack of their own, for one more sync in a commit. Two clusters ran side by side for three minutes, at scale 0.125 on 16 ranges, with a checkpoint every 5 s:

| | before | after |
|---|--:|--:|
| MB in packs; of that, in a manifest | 947; 738 | 750; 729 |
| A node's growth, MiB a second | 0.78 | 0.54 |
| Events per CPU-second, thousands | 520 | 505 |

Checkpoints every 15 s replace fewer boards, so expect a quarter less growth and not a third. Emptying packs sooner was not built: it would write every window twice.

## Quiet ranges

A cut visited every old second that had ever had a late event, and expiry took three dependent misses on each of four sheets in turn. Those lists are now sealed, and the misses overlap. In ns an event:

| events a second in a range | 49e901c7 | before | after |
|---|--:|--:|--:|
| 300, with reads | 142 | 150 | 135 |
| 16 | 765, 782, 758 | 971, 972, 1,015 | 863, 933, 825 |
| 16, half of them late | 862 | 1,209 | 1,201 |

**The quietest are still slower than in 49e901c7**, by 9 to 19%, and by 39% with late events. For 128 such ranges that is under a thousandth of a core.

## What failed

- **Widening a part for one key at a time hung a cluster.** A long actor and a long slot in one batch took the spare bits from each other for ever. The brute-force tests had passed. A part is now widened for the whole batch.
- **A hash that spreads consecutive ids evenly** had a concert's parts all fill at once: the longest call went from 1.2 ms to 8. Staggering them by their prefixes left 2.3. A concert still takes about a tenth more CPU than before packing.
- **Fuller parts** (rebuilt at 72% and crowded at 84%, against 68 and 80) saved under 1% of the memory.
- **Sealing every late list that had not grown since the last cut** cost quiet ranges 8% when half of the events were late. Only lists older than all that have grown are sealed.

## Not built

| | would give | but |
|---|---|---|
| A standby that adds up its counts only at a takeover | 1.5% of the CPU, by estimate | 0.35 CPU-seconds more in each failover |
| Layers on disk between their expiries | 4 GiB | A slow disk would stop reads and prices |
| Scratch space that outlives collections | An eighth of the garbage | It holds the memory for good |
