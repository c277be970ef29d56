# Targets in CEL, and the deadband

A pricing team wants its own formula without giving up the fencing. The formula runs on every owner, for every cell that changes, so it must be cheap,
give the same number everywhere, and cost nothing to those who have none.

**Bounding the cost.** CEL's macros are its only loops, and strings are its only values that grow. Without both, an expression's size bounds its cost, so the limit is a count of its parts and
nothing is metered while it runs. The default price written out takes about 850 ns and 18 allocations. The largest target compiles in 1.8 ms. The log's leader compiles a policy
before it takes it, and each node again at every change of a cap, hence the 16 different targets to a policy. These figures are from a busy machine.

**Requests and trips** change without any distinct count changing, and the windows report only the latter. Evaluating every cell at every tick would cost about 3 cores for a million cells.
Reporting rides always would tax the default price. So `window.Range.WatchRides` adds passes of its own, and is on only while some rule reads those counts. It is then on for all cells.

**A silent cell is at 1.0** whatever the formula says. Otherwise `2.0` for everywhere would have to publish every cell on earth.

**Infinity is a failure.** CEL divides a double by zero without an error. Held to `max`, that would charge the most wherever a formula forgot its cushion.

**The deadband has no memory.** A price that had left the band could go on to the target, but then "is moving" would have to travel with the quote to the next owner. So a climb may end short.

**Silence goes by what is read.** At first a cell was silent only if all its inputs were zero. But trips that no formula reads are not watched, so a cell whose last trip expired after its last driver
would have kept a constant formula's price for ever. (Found by reading.)

A publication's inputs, and what a formula everywhere costs, are in [smoothing](smoothing.md).
