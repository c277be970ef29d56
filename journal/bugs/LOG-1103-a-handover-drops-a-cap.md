# LOG-1103: A handover drops a cap after a long cut

**Fixed.** Found by the check of the operator's tools on real processes, at 503877a2.

**How it showed.** A minute-old log's 20 events came back, and its cap of 1.0 did not. The price was 2.9, and status named no file.

**Cause.** Caps were taken only if the twin had confirmed the log within `--max-age`.

**Fix.** That condition is gone. The register forgets by its own horizon, which keeps an ended cap from returning, and not by that age. A tail has no such condition either.

**Cost.** None.

**Test.** `TestAHandoverBringsBackACapFromALongCut`. It was seen to fail without the fix.
