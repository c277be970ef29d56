# CONN-102: A float that equalled a bound was skipped

**Found** by the check of the connectors on a real broker.

**How it showed.** No driver rated 4.7 counted under min: 4.7.

**Cause.** 32 bits were compared with 64.

**Fix.** A bound, or a name under values, also matches in 32 bits.

**Cost.** None.

**Test.** `TestAConditionTakesATypesAliasAndAFloatAtItsBound`.
