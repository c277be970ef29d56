# REV-114: A node ignored `memory.high`

**Found by** a review of the code at 263c8dce. It was not shown on a real node.

**Cause.** Only `memory.max` was read, and the kernel throttles at `memory.high`.

**Fix.** The lower of the two is the limit.

**Cost.** A node under `memory.high` has less room.

**Test.** `TestTheTightestOfMachineAndControlGroupsCounts` in internal/platform/memory.
