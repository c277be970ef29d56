# LOG-50: A log that is counted with nothing merged leaves a watermark of zero

**Found by** a sweep of cuts in the simulator. The answers were partial, as any in a cut are, and the nodes were ready.

**How it shows.** Both regions lose power while a log is being added, before its twins have exchanged an entry. A cut follows at once. A range that then loads gives zero as the other region's watermark, until the heal.

**Cause.** Twins that can't exchange are counted without waiting, since the rebuild that would mend them needs the count. The floor that keeps a running range's watermark is in no checkpoint.

**Tried.** [Saving that floor](../adding-logs.md#a-cut-that-catches-a-log-half-added) was considered, and would not help a range that loads an earlier checkpoint.

**Shown by** `TestRangesKeepTheirWatermarksInAPowerCutBeforeAnAddedLogsFirstShipment` in internal/harness/sim.

**Fix.** The entry of log 0 that counts a log records the watermarks of the entry before it, and every frame of log 0 carries them.
A range takes them as its floor only while its position in the added log gives no watermark, since a log 0 that has lost its count records them anew, and too late. They also bound what a dormant added log may have lost.

**Cost.** About 20 bytes for each added log, in log 0's pairing, greetings and frames. A log 0 that is refilled from its twin has no floors for the earlier logs.
