# WEB-107: Status advised a takeover after one

**Found** by trying the console in a browser. [WEB-106](WEB-106-a-refusal-gives-no-reason.md) has its other half.

**Cause.** The advice for a silent twin didn't look at who prices its zones.

**Fix.** It names `region takeover` only while some log has not taken them. That costs nothing.

**Test.** `TestStatusAdvisesNoTakeoverAfterOne` in internal/cluster/health.
