# The history of prices

Refunds and regulators ask what a price was and why, and until now nothing was kept. The standard load makes about 150,000 publications a second, so the history must cost little for each, and still find one cell's.

## Where it lives

| | why not, or why |
|---|---|
| In the log, by keeping it for longer | Events are ten times its size, and a cell's publications would be spread over every entry |
| In files of its own, or Pebble | It would need its own copying for three disks, moves, damage and rebuilds, and its own idea of how far it had come |
| In each range's checkpoint | Chosen. Every replica is already given both regions' steps, and a checkpoint's pieces get all of the above |

The price is that a move copies the history too, before the new replica serves.

## Its layout

Measured for one of 128 ranges at the standard load, over two minutes: 23,000 cells and 187,000 publications, on a busy machine.

| | bytes a publication | to write one | to read a cell |
|---|---|---|---|
| Steps, as the log has them | 9.7 | a copy | 11 ms |
| In order of cell | 5.6 | 270 ns | 0.08 ms |

An hour of steps would take a third of a second to read, and be 240 pieces in each range's manifest. Rewriting at every checkpoint would not help, since few cells publish twice in 15 s, and each piece would be rewritten again to bound their number.
So steps are stored as they come, and rewritten once when there are eight checkpoints' worth.

It expires by the older of the range's two watermarks. By its own region's time, one region's clocks jumping ahead would have wiped it.
Its share is of the disk's size and not of what is free, or a disk that something else filled for a minute would have done the same.

## What it cost

The steady scenario at a tenth of the standard load, for 400 s on a busy machine, with `--price-history 3m` so that it would expire: 14,800 publications a second, at 10 bytes each in such short segments.
A profile gave the history 3.8% of a node's CPU: 1.9 to rewrite, 1.5 to expire, and the rest to store. Every limit held. An export of 2.2 million publications took 4.9 s and 8.2 bytes each, and
single reads had a p99 of at most 10 ms in those seconds, against 5 to 12 in the others. An hour's history at the full load has not been run, nor has a move with one been timed.

A test found that in a cut a standby answered without its own region's last publication, which a reader had just been given by the owner. It waited only while the older watermark was fresh. It now waits for each that is.

## The Kafka sink

The sink used to read a stream, and could miss publications. It now pages through the history by a cursor of the two regions' commit times, which means the same at all four replicas.
Keeping the cursor in a file or a second topic would have been one more thing to lose, so each record carries the one that its page was read with. The cost is latency, up to `--every`, and a request for each range in that time.
