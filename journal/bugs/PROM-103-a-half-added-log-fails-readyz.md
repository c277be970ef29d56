# PROM-103: A cut that catches a log half added makes a whole region fail `/readyz`

**Fixed** in 43efeeb6. Found by the check of the promises on real processes, at 263c8dce.

**How it showed.** One node of three crashed in the cut. The other two took events, but answered `/readyz` with 503.

**Cause.** The added log had merged nothing of its twin's. A range that then loaded had a watermark of zero, which `Host.Ready` took for a cluster that has never paired.

**Fix.** `Host.Ready` asks that only of the founding logs.

**Cost.** None was recorded.

**Test.** `TestNodesAreReadyInACutThatCatchesALogHalfAdded` in internal/harness/sim. The script on real nodes held once.
