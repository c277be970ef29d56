# REC-11: A cap that the history names is forgotten

**Fixed.** Found in a review of the recorded limits, at 263c8dce, and shown on real nodes.

**How it showed.** After 640 caps of 50,000 areas, the history named a cap that `GET /v1/caps?id=` no longer had.

**Cause.** The archive dropped records once it passed 160 MiB.

**Fix.** It drops nothing that a price names. [The design](../policy-archive.md) has the options.

**Cost.** The archive's memory has no bound, since caps and small policies are never refused.

**Test.** `TestAFullArchiveRefusesOnlyLargePoliciesAndForgetsNothingNamed` in internal/policy/register. The script on real nodes holds.
