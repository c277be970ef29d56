# REC-43: A third of a region that returns displaces the planner

**Fixed**, in 43efeeb6. Found by [a run of a large region](../large-regions.md#a-third-that-returns), and listed by a review of the project's record.

**How it showed.** A third that was cut off for over `--replace-after` founded its own etcd. On its return that displaced the majority's planner, and standbys replayed the log for nothing.

**Cause.** Generations ranked by the plan that they were founded with, and the third's was later. A planner also adopted any later plan, though that one had the other two thirds down.

**Fix.** A minority's generation ranks below every majority's. A plan with most members down is adopted only by a planner whose own has too.

**Cost.** None was measured. The third still founds an etcd, since the rest may be dead.

**Test.** `TestAThirdThatWasCutOffDisplacesNeitherThePlannerNorItsPlan` in internal/cluster/coordinator. The run on separate machines was not repeated.
