# Checkpoints, and how they get to three disks

Once a log is trimmed, a checkpoint is the region's only copy of the totals. It must be made every 15 s on
a disk that may give 20 operations a second, be on three disks before anything is trimmed, and stay there
while a planner that may be wrong moves ranges around. The files are in [docs/formats/checkpoint.md](../docs/formats/checkpoint.md).

Figures from real processes are from a 32-core machine that was shared, with a load average over 100, so the
times are upper bounds. "In the rig" means the package's tests: real custodians on a made-up clock.

## One pack a round, not a file a range

A node of three runs about 85 ranges. At 0.45 s a sync on the slow disk, a file for each would take 38 s, so
that option was ruled out by arithmetic and not built. Pebble was too: pieces are large, immutable and die
in about the order they were born, so its compactions would only rewrite them.

A commit is three syncs (pack, catalog, folder) however many ranges it holds. The first design put the
manifests inside the pack, to save one sync. But packs live as long as the history and manifests for one round,
so a quiet cluster's packs would have been mostly dead manifests. They went into a file of their own.

- With full windows at scale 0.03, a node held 71 to 84 MB of checkpoints and each round added 1.2 to 1.4 MB,
  under 2%. The folder was within 3% of the live bytes.
- Hashing, writing, syncing and reading back ran at 425 MB/s (`BenchmarkCommit`).
- Saving was 0.6% of a node's CPU profile under that load.
- In `bench --scenario paused-owner` at 400,000 events/s, the oldest checkpoint seen was 12.8 s old. That load
  did not overload the cluster, so this says little about the gate.

Rounds start 14 s apart, so that one slower than the last still ends in time. The writer takes each range's lock
itself, and never waits in the state actor's mailbox behind events.

## Nodes take turns

`paused-owner` saw checkpoints 16.3 s old. A log of every commit, in a further run that reached 15.1 s, showed why:

- A round takes 0.2 s in calm, and 3 s as an overload begins. A node that falls behind starts its next round early, but that is no help to one that is due anyway.
- That early start put the nodes in step, since an overload reaches them all at once, and nothing parted them again. The benchmark's fill is one. Five of six nodes began their rounds within 0.8 s of each other.
  So both replicas of a range were at the end of their 14 s together, and shared the cores as well.

| option | slack | cost in calm |
|---|---|---|
| Rounds 11 s apart (not built) | 4 s, for each copy | A quarter more rounds, syncs and pieces |
| A new random phase after an overload (not built) | Anything from 1 to 8 s | None |
| **Turns by the time of day, evenly spaced over the members** | 5.7 s with three nodes | None |

A node that is out of turn gets back in two rounds, by waits of 7 to 14 s. In calm a range's newest checkpoint is now at most 9.3 s old.
Four runs in a row at fdb7d08, with `scripts/on-cores 3 DIR --scale 0.1 --scenario paused-owner` and data in memory, all held the whole gate:

| seed | oldest checkpoint, s | steady again, s | memory, GiB |
|---|--:|--:|--:|
| 204532667764813 | 12.4 | 10 | 6.1 |
| 168020569919867 | 11.0 | 10 | 6.1 |
| 179890817169063 | 12.0 | 5 | 6.2 |
| 210127103033125 | 10.4 | 10 | 5.9 |

**What it doesn't give.** The slack is the range's, and each copy by itself has one second as before. So has a range whose other replica is down, and in a large region one whose replicas' turns are close.

## A keeper stays with one replica

The two replicas cut at different moments, so their pieces differ though their contents agree. In the rig, with
12 pieces to a checkpoint:

| the keeper takes | pieces fetched, a range, each 15 s |
|---|---|
| whichever offer is newest | 7.3 |
| the offer with the fewest bytes to fetch, unless it is 1.5 intervals behind | **1.35** |

The same rule picks a new replica's source, and brings a restarted keeper back to the chain it had.

## Leaving

A node that is no longer listed keeps its copy until three others say that they hold one at or past it. Two
conditions look fussy, and each has a test that fails without it. The others must be *assigned* the range, or two
leavers count on each other. And their plan must be no older than ours, or they may be about to leave.

The leaver stops making checkpoints, so that there is a fixed position to reach, and tells the others what it is.
Moving a replica in the rig, over 50 seeds:

| the others | median | worst |
|---|---|---|
| wait for their next round | 3.0 s | 14.1 s |
| checkpoint that range early | **1.0 s** | **3.0 s** |

## Starting up

A range loads at once, while the store is still being verified, because every read checks its own blocks. Only
reporting and offering wait for the full pass. A node killed under load at scale 0.03, until it was ready again:

| its checkpoints | seconds |
|---|---|
| untouched | 4.1 |
| a bit flipped in every pack | 3.2 |
| a bit flipped in every pack and catalog | 3.1 |
| deleted | 7.4 |

The recount after all four, with bits also flipped under a running node, had no wrong cell. Logs were
trimmed to between 33 and 125 s behind the present.

## Wrong guesses

- **Judging "level" by the clock.** The first version also took a range as level once it stopped gaining on the
  clock, to survive a wrong one. But a range that waits its turn behind others stops gaining too. Frames now carry
  the log's head, and the clock only shortens the wait.
- **Taking a lagging range out of the bidding for its lease.** Under overload both replicas lag, and nobody would
  publish. It now bids last.
- **"Both replicas price, so either can take over."** Not after a freeze: each price steps from the one before, and
  `chaos` saw a woken node take 5.0 back to 2.0. A replica that missed seconds now bids behind the holder until it
  has taken enough steps to cross the whole scale. If the holder dies in those 10 s, a price can still jump.
- **Stamping a price with its slot's nominal time**, to keep steps exactly a second apart. A late or first step then
  carried inputs newer than its `published_ms`, which `chaos` caught. Steps now carry their real time, and a late range
  slips back into its slot.

## Not done

- A damaged piece that only one replica had can't be fetched by ID, so that range is copied whole from the other.
- After a region rebuild both replicas fetch from the twin, where one could have passed it to the other.
- A piece is held in memory whole while it is copied.

## Forty minutes

![Memory and disk over 40 minutes at scale 0.1](runs/results/level-off.svg)

    twinsurge bench --scale 0.1 --duration 40m --json > level-off.json
    scripts/plot level-off.json rss_bytes disk_bytes

At commit bc6bfcd, with every setting at its default, over all six nodes: memory stays between 6.3 and 6.8 GiB once the fill has left, and disk levels at 4.1 GiB. From the third quarter to the fourth their peaks grew by 2.9% and 0.5%,
against the benchmark's 5. The recount of 680M events was right.

- **Disk** rises until the checkpoints hold 31 minutes, which is the history and the longest window. It drops as the pieces from the fill expire, and the checkpoints then stay within 0.4%.
- **What still creeps is the identities**, which the age limit has us keep for an hour: 11.5 bytes a batch, or 0.15 GiB in ten minutes, in memory and a little less on disk. That ends at the hour, by arithmetic 0.3 GiB higher.
  With `--max-age=2m`, a node's identities stopped growing after three minutes, and stayed between 8.1 and 8.5 MB.
- With full windows, a round wrote 1.5% of the checkpoints' bytes or less, and no range over 3.8% of its own, in samples 14 s apart. No checkpoint was older than 14.1 s.
- The run **missed its latency gates**. It shared its disk and some of its cores with other clusters, and a bare fsync beside it took up to 975 ms. In the median ten seconds, acks had a p99 of 62 ms and reads of 13.

### What used to grow

![Eighty minutes, before](runs/results/level-off-80m.svg)

At commit 0e187e9 memory grew from 8 to 14.9 GiB for the first hour, and disk failed the test by 6%. It was all identities: 4,000 batches a second on each of six nodes, at about 80 bytes where the table counted 28.

| | before | now |
|---|---|---|
| A record in memory | 28 bytes, in slices with spare room | [11.5, in sealed blocks](identity.md#ten-bytes-a-batch) |
| The collector's room for garbage | As much again | Identities are left out of it (`node/collector.go`) |
| The log | Trimmed once that freed twice the snapshot, so it grew twice as fast as they did | Also every 20 s, if that frees half of it |
