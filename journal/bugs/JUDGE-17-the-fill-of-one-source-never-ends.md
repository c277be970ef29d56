# JUDGE-17: The benchmark's fill doesn't end with one large source

**Open.**

**How it shows.** `twinsurge bench --shape one-source` fills without end above a scale of 0.2.

**Cause.** The fill waits for each ack, which takes a beat, and a batch then holds only one beat's events. [The runs](../runs/final-timings.md#one-source) have the figures.

**Tried.** [Four ticks in a batch](../patches/fill-of-one-source.patch) ended the fill in both runs, one of them this test's.

**Shown by** `TestUnderLoadTheBenchmarkFillsFromOneSource` in test.
