# NEW-2: Three reads of a crowd's past window took a node over its memory

**Fixed.** No answer was wrong.

**How it showed.** With 14 million riders in one cell, three past reads took a node of 1,024 MiB from 864 to 1,372. A concert of 750,000 riders, whose windows are 21 MiB, took about 570 MiB for each read.

**Cause.** A recount listed every sighting, and decoded each of the cell's records whole. Nothing bounded that, and half as many run at once as there are cores.

**Fix.** A recount's memory no longer depends on the cell. It keeps each actor once, in a table that may take a sixteenth of a core's share of the memory (`window/ranking.go`). One recount at a time may outgrow that, up to a sixteenth of the node's.
If that overflows, it counts half of the hashes at a time, or a quarter, and reads the record once for each part. A record is decoded 64 KiB at a time. The stored format is unchanged.

| not chosen | why |
|---|---|
| Charge a budget, and refuse | A crowd that fits in the windows could never be read |
| Only a share for each core | It was built first. The 14 million took 4.4 s on three cores, but would have needed 128 parts on 32 |
| Spill sorted runs to disk | Reads would fail on a full disk |

**Cost.** A crowd that doesn't fit is decoded several times. The windows' budget and the table both follow the memory, so there are never more than about 32 parts. Large reads wait for each other.

The 14 million, on three shared cores with `GOMAXPROCS=6`, one run each. With the default of three, only one recount runs at a time, and the earlier build stays within its limit too.

| | peak before, MiB | after three reads | the reads took |
|---|---|---|---|
| Before | 870 | 1,310 | 1.8, 1.9 and 2.3 s |
| After | 873 | 873 | 5.0, 9.4 and 10.2 s |

So a crowd that fills a node's windows reads 2.5 times more slowly, and three at once take turns. The shared table gained nothing on three cores; it keeps that time from growing with more. The concert was not run again.

**Test.** `TestAPastWindowOfACrowdIsCountedExactlyInItsShareOfMemory` in internal/state/window.
