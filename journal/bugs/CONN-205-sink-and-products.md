# CONN-205: A sink dropped a product that it couldn't look up

**Found** by a later check of the connectors.

**How it showed.** After a restore, or a slow look-up (CONN-206), a product's publications were missing for good. A lost product also failed the review of ended surges (CONN-210).

**Cause.** An error was taken for no news.

**Fix.** The sink writes by keys and looks products up only at its start, where a failure is an error, and reviews each product apart.

**Cost.** A string for each cell.

**Test.** `TestTheSinkFollowsProductsThroughARestore`.
