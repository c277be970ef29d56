# JUDGE-9: the simulator's operator waited for a takeover by an empty log

**How it showed.** Seed 8007980, at 64f12d36: "an operator's command never finished". The east had been overridden from an empty disk. The operator kept the west down until the east should obey a takeover.

**Cause.** A log that has never paired obeys no takeover, and status says to start the twin. The operator gave an order up for a dormant log that says so, but not for this one.

**Fix.** In a region that may have lost data, the operator also gives up at a leader that is still pairing, under the excuse `order_refused`. The seed then ends healthy.

**Test.** `TestATakeoverByALogThatHoldsNothingIsCalledOff` in internal/harness/sim.
