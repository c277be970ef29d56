# REC-33: A flood of reads costs busy nodes most of their intake

Still open. It was listed in a review of the recorded limits, at 263c8dce. It is [FLOOD-11](FLOOD-11-reads-cost-a-busy-cpu-its-intake.md), which says how it was found, what was tried and which test is marked.
