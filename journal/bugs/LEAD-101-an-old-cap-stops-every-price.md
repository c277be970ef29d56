# LEAD-101: A cap for a lost product stops every price

**How it showed.** A review of the code found it (REV-107), and a restore on real nodes then showed it.

**Cause.** Indexing the register gave up at the first unknown product.

**Fix.** Such a rule or cap matches no cell, since 43efeeb6. Status now names the product too.

**Cost.** None.

**Tests.** `TestACapForALostProductMatchesNoCellAndIsNamed` in internal/policy/register, and `TestStatusNamesRecordsThatHaveNoEffect` in internal/cluster/health.
