# LOG-50: A log that is counted with nothing merged leaves a watermark of zero

**Open.** The answers are partial, as any in a cut are, and the nodes are ready.

**How it shows.** Both regions lose power while a log is being added, before its twins have exchanged an entry. A cut follows at once. A range that then loads gives zero as the other region's watermark, until the heal.

**Cause.** Twins that can't exchange are counted without waiting, since the rebuild that would mend them needs the count. The floor that keeps a running range's watermark is in no checkpoint.

**Tried.** [Saving that floor](../adding-logs.md#a-cut-that-catches-a-log-half-added) was considered, and would not help a range that loads an earlier checkpoint.

**Shown by** `TestRangesKeepTheirWatermarksInAPowerCutBeforeAnAddedLogsFirstShipment` in internal/harness/sim.

**A design, not built.** Log 0 could record in its pairing how far it had merged the twin when it raised the count, and feed that to the ranges as the floor. It needs one new field.
