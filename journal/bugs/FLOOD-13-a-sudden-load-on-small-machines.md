# FLOOD-13: 24 one-core machines take a sudden load slowly, and less of a double one

**Open.**

**How it shows.** From nothing to the full load, acks took up to 10 s for 20 s, and answers were partial. Offered twice that load, the cluster took 1.9 million events a second, and 1.5 in the worst 10 s. [The runs](../runs/separate-machines-third.md) have the figures.
[At c499f8b3](../runs/separate-machines-fourth.md) the start still had acks of 3.6 s and partial answers. Of twice the load, reached in steps, it took 3.6 million.

**Cause.** Not known. A first load on new machines went far worse than a second, which may be their hosts supplying memory. [Four earlier causes](../large-regions.md) were mended.

**Shown by** `BenchmarkUnderLoadASuddenFullLoadIsTakenAtOnceAndADoubleOneCostsOnlyTheExcess` in test. **It has not been run on such machines.**
