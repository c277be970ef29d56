# REV-121: Committed records are passed over

**How it showed.** A review of the code listed ten places that skipped a record which they couldn't read, seven of them in silence.

**Cause.** Each place chose for itself.

**Fix.** Nine of them call `impossible.Report`, which makes status degraded, and panics in tests and the simulator. A range's history is partial from such a step on, and scans past it are refused, until the range is loaded again. Streams end.
A bad shipment, seed or answer to a pull is reported too, and asked for again.
Not changed: `quorum.Group.Unapplied`, and a history that can't be folded. A damaged disk can cause both, and the scrub reports that.

**Cost.** None.

**Tests.** `TestAStepThatCannotBeReadIsReported` in internal/pricing/publisher. `TestStatusNamesRecordsThatHaveNoEffect` in internal/cluster/health.
