# REC-64: CI doesn't run test/promises

A review of CI's hazards found it. Four failures showed only there.

| scenario | test |
|---|---|
| `add_logs` (REC-20) | `TestNodesAreReadyInACutThatCatchesALogHalfAdded`, in CI. It is fixed |
| `every_disk_slow` (REC-40) | The marked test of [PRICE-35](PRICE-35-slow-disks-make-answers-partial.md), in CI, has the same fault |
| `restart_under_overload` (REC-34, REC-35) | The marked tests of [FLOOD-8](FLOOD-8-a-crash-in-a-flood.md) and [FLOOD-9](FLOOD-9-refusals-take-what-reads-had.md). **They run only on request**, as they need six idle CPUs |
| `moves_past_faults`, `shuffle` (REC-40) | **None.** They missed 5 s by under a second on shared CPUs, and were not traced |
