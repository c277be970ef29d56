# JUDGE-17: The benchmark's fill doesn't end with one large source

**Fixed.** Found by timed runs.

**How it shows.** `twinsurge bench --shape one-source` fills without end above a scale of 0.2.

**Cause.** The fill waits for each ack, which takes a beat, and a batch then holds only one beat's events. [The runs](../runs/final-timings.md#one-source) have the figures.

**Fix.** A batch of the fill has at least four ticks. That ended the fill in both runs.

**Cost.** None: the fill is not measured.

**Tests.** `TestEverySourceFillsFasterThanAcksComeBack`, which fails without the fix, and on request `BenchmarkUnderLoadTheBenchmarkFillsFromOneSource`.
