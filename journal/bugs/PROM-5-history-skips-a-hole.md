# PROM-5: After `region abandon`, the history, `export` and the Kafka sink missed publications in silence

**How it showed.** Exports of one span gave 242 rows in the east and 522 in the west, and both succeeded. The sink's cursor passed the hole, so the topic lacked 257 publications even after the rebuild.

**Cause.** As in [OVER-1](OVER-1-known-loss-served-whole.md): `partial` went by a watermark that moved on over the hole, and a cursor by the records on either side of it.

**Fix.** While a log is unconfirmed, or lacks prices, the history's watermark stays before the hole, and the region gives no page of a scan. The gateway asks the twin, at which a cursor means the same.

**Cost.** While the twin can't be reached, scans are refused, also of spans before the hole. So `export` fails and the sink waits.

**Tests.** `TestNoCursorPassesAHoleInTheHistory` and `TestAKnownLossIsNotVouchedFor`. Every simulator run now holds a region's history, up to its watermark, to the publications that its twin was seen to have.
