# ORD-1953: A region that hears nothing can still get no takeover

**Open.** Found by a check of the fix for ORD-105, on real processes. 503877a2 has it too.

**How it shows.** Neither region gave a price after 25 s: in 2 runs of 2 with the twin and the witness lost 1.1 to 1.2 s apart, and in 2 of 3 with both lost together under `--lease 500ms`.

**Cause**, by reading. The witness's support.go lets a log go back to asking after it has gone deaf, and only a bound log can be taken over. No fix has been tried.

**Test.** Its script in test/openbugs/record.
