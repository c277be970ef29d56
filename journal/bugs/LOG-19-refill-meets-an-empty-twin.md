# LOG-19: a region that waited for its refill founded a new cluster with a twin that had no volumes

**How it showed.** The east had started over for a rebuild when the west booted without its volumes. The two logs paired, and took events, which were gone once the west had its disks back.
`--cluster` didn't help: the east still had the name, and so vouched for the west.

**Cause.** A log that has started over was like a new one, which pairs with any other that is new.

**Fix.** A log records that it awaits a refill, as it starts over, or as its twin first refuses it. It then pairs with no empty twin. Both say `both_empty`, and status asks for the disks.
That also narrows [STATE-1](STATE-1-boot-without-volumes.md), to regions that never heard their real twin on their empty disks.

**Cost.** One field in `Pairing`, which an older program passes over. To begin a new cluster in the place of an old one, both regions must be emptied together.

**Tests.** `TestALogThatAwaitsItsRefillFoundsNothingWithAnEmptyTwin`, and the scenario `twin_without_volumes_in_rebuild`.
