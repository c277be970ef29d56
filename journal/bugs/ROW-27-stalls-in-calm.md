# ROW-27: Acks of seconds at the full load, with nothing broken

**Open.** It was seen only on earlier releases.

**How it shows.** On one machine's shared disk, acks took up to 8.6 s. Twenty machines once stalled for 2.2 s. These are rows 27 and 28 of [the earlier failures](recorded-earlier.md).

**Cause.** Not known. The shared disk is suspected of the first, and the machines' hosts of the second.

**Shown by** `BenchmarkUnderLoadACalmClusterNeverStalls` in test. **It has not been run**, as it takes 30 minutes at the full load, and 100 GB of disk.
