# REC-20: No node of a serving region passes `/readyz`

**Fixed.** Found by the scenario `add_logs` of test/promises. It is [PROM-103](PROM-103-a-half-added-log-fails-readyz.md), which has the cause, the fix, the cost and the test.
