# FLOOD-11: A flood of reads costs nodes that share a busy CPU their intake

**Open.**

**How it shows.** Nine nodes on one CPU that was over 70% busy kept [9 to 80%](../one-cpu-floods.md) of their intake under the Go client's reads, in eight runs of nine.
In the test, six nodes on one CPU acknowledged 81% of their events in time, and a watermark was 5.3 s old.

**Cause.** Not known. A profile shows no one cost. The guess is that a log's leader needs more than its share of the CPU, while the other nodes, less late, go on taking reads.

**Tried.** [A quieter client](../one-cpu-floods.md#a-quieter-client-not-taken), and [a lower floor for reads](../read-limit.md#what-still-fails). Neither showed a gain.

**Shown by** `BenchmarkUnderLoadAFloodOfGoReadsLeavesABusyCPUItsIntake` in test.
