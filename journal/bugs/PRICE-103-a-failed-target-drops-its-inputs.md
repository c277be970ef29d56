# PRICE-103: A failed target of signals alone has no inputs

**How it showed.** A test of policies on real nodes capped such a cell. The publication's `inputs` were empty.

**Cause.** `Rule.Receipt` took a receipt with no built-in variable for an empty one.

**Fix.** It looks at the signals too.

**Cost.** None.

**Tests.** `TestAFailedTargetOfSignalsAloneKeepsItsInputs` in internal/policy/rule.
