# Where past seconds live

## The problem

A window may end up to 15 minutes ago, so a range must keep 31 minutes of counts by second, and of who was seen when. The same data
restores the windows after a restart. Three disks hold it, and at 2M events/s it is written all the time and read seldom.
It could go in Pebble, which the project has anyway, or in immutable pieces of our own (docs/formats/piece.md).

## The trial

Commit `b35396e`, `internal/state/window/pebble_test.go`:

    go test ./internal/state/window -run - -bench PastSeconds -benchtime 1x -scale 0.1 -fill 0 -v -timeout 0

It makes 40 minutes of the standard load at scale 0.1, in 128 ranges and rounds of 15 s, and gives each store the same records: one for each cell and round,
already combined and packed. That is Pebble's best case, as a key for each cell and second would be about four times the keys.
Pebble has no write-ahead log, a 64 MiB memtable, a 256 MiB cache and one flush a round; otherwise its defaults.
Figures are for the last 9 minutes, when each round also expires one. They are CPU time of the whole process, compactions included, in one run on a busy machine.

| | CPU per event | written per event | write amplification | held | reading back 15 minutes | one past read |
|---|---|---|---|---|---|---|
| **Pieces, one file a round** | 2.9 ns | 1.22 B | 1.0 | 434 MB | 0.43 s | 1.2 ms |
| Pebble, keys (round, range, cell), expired by range deletion | 37 ns | 1.62 B | 1.3 | 576 MB | 1.4 s | 0.85 ms |
| Pebble, keys (range, cell, round), expired key by key | 617 ns | 42 B | 35 | 510 MB | 2.4 s | 0.16 ms |

The last two columns are finding the records in a warm page cache, without decoding them. Rebuilding the windows costs several times more than that, whatever the store (state-layout.md).

## The choice

Pieces. Keyed by cell, as one would first write it, Pebble reads a past window seven times faster, but every round touches every table, and compaction costs more than all the
rest of the state's work. Keyed by time it is a fair choice, at 34 ns more for each event on each of three disks, and a third more disk.

What settles it isn't in the table. A range's checkpoint is copied to other nodes, verified and repaired. A piece belongs to one range, never changes and is named by its hash,
so a copy is "send the pieces that you lack". Pebble's tables mix ranges and are rewritten, so the same needs an export and an import, or a database for each of 85 ranges.

## A wrong guess

The first version of the trial (`df8e068`) gave each piece a file and an fsync of its own, and pieces lost: 40 ns an event against Pebble's 35. With 128 ranges that is 128 files a round,
at about a millisecond of CPU each. The format's advantage exists only because the checkpoint store gathers a round into one pack.
