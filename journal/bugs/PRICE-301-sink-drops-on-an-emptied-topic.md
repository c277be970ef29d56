# PRICE-301: The sink dropped what an emptied topic had never held

**Found** by the check of the streams' fixes on real processes.

**How it showed.** The topic got 1 of 32 publications made while the sink was stopped.

**Cause.** With no record left, all before the present was taken for expired.

**Fix.** It goes by [its bookmark](../sink-by-topic.md), and without one writes everything.

**Cost.** A commit of offsets each second.

**Test.** `TestTheSinkGoesByItsTopic`.
