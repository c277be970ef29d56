# Budgets

## The problem

In trials, three kinds of valid traffic each stopped every client.

- **Clashes.** 80 requests of 263 KB in all, with the same identities in both regions and every other event different, took 10 GB. The merge cut a span wherever the verdict changed: 50,000 spans, each with its 128-byte source.
- **Identities.** 9.4M sources of one event filled a shard's fixed 1 GiB, and every sender in both regions was refused for up to an hour.
- **Cells.** 5M new cells killed nodes of 1.5 GiB in 20 s. Nothing limited them.

## Clashes

The span now stays whole, and the origin bits that a block already had mark its echoes. One such pair went from 8.5 MB of log and 477 KB of identities to under 256 KB and 4 KB.
Reading the merge showed a second amplifier: one-event resends that hop between more large batches than the cache of copies holds unpack 50,000 events each (3.1 GiB allocated for 2,000 of them).
Contested spans are now settled in the order of our own log. What remains is one read of an entry for each of our entries that a resend touches.

## Who is refused

| rule | why not |
|---|---|
| The largest holder, once the store is full | Two senders leapfrog each other without bound. |
| A max-min fair share | The total grows like the harmonic series, so it needs a second limit, at which all are refused. |
| A quota for each token | Someone must choose it, and the usual cluster has one client. |
| **Less than alpha times what is free** | Chosen: one comparison, never full, and the largest goes first. Switches divide their buffers so (Choudhury and Hahne, 1998). |

Holdings are in the log. If only the leader knew them, each new leader would give the same client a share of what was left.
They are kept in up to 16 periods, and not as a decaying sum. On paper, decay blames a steady sender for a burst that is older than its own traffic but still in the store.

## Cells

Identities go to a shard by source, and cells to ranges, so the one who can refuse doesn't know what is new. Asking the ranges for each request makes every write a read.
So a leader fetches each range's cells, and only while room is short. Looking an event up then takes 75 ns (3M cells, Zipf, a busy machine), against about 1,000 for all else that it costs; otherwise the budgets take 330 ns a request.

The first version used Bloom filters. Their 0.5% of errors would have let a flood through at thousands of cells a second, uncharged, and ruled out storing the rest of a mixed batch. Fingerprints take 6 bytes a cell and err about once in a billion.

## What the first version got wrong

It passed those first scenarios, which have one sender that waits for each answer. With eight senders over both regions and nodes of 1.5 GiB, it did not:

| | first version | now |
|---|---|---|
| New cells taken, against a limit of 1.06M | 3.3M, and a bystander refused from then on | 0.93M to 1.01M, and every send answered |
| New actors in known cells: a bystander's sends answered | 15 to 100% | 100% |
| The largest node | 1,527 MiB | 972 MiB |

The ranges report a second or two late, and eight leaders each spent the same free room in that time. Now each takes an eighth, and counts unreported events at their worst.
And it charged 6 bytes an event where a new actor costs 40, so the store was all but full before the sender looked large. Now the measured size is divided in proportion to the charges.

## What it costs

At a quarter of the standard load, three alternating runs gave 246k to 291k events per CPU-second before and 265k to 278k after, on a busy machine.
At 0.15 of it with full windows and `--memory 2900MiB` (16 GiB, scaled), `bench` met every target, and its one client stood at three quarters of its share of the windows. The full load was not run.
The first trials' sender of identities is refused at 8.2M sources and 680 MiB, which is 87 bytes each; narrower links between blocks brought that down from 114.

## What falls short

Four faults that were listed here are mended: [the wrong client blamed](bugs/SEC-7-budgets-blame-the-wrong-client.md), [checkpoints](bugs/SEC-5-late-events-fill-disks.md) and
[totals](bugs/ROW-20-cells-that-ever-existed.md) charged to nobody, and [a smaller twin](bugs/ROW-21-smaller-twin.md). Their files say what the estimates still miss.

- [A flood in a cut](bugs/NEW-5-a-flood-in-a-cut-refuses-everyone.md) can still hold the merge up, if the cut is long and the windows were already well filled.
- A region doesn't hear how full its twin's windows and disks are. If the twin has smaller machines, it holds back the merge to save them.
- The simulator runs with no limits on memory.
