# CONN-122: The aliases of an Avro record weren't followed

**Found** by the check of the connectors on a real broker.

**How it showed.** Every record was skipped once its type was renamed.

**Cause.** Only the present name was given.

**Fix.** Conditions and values also take an alias.

**Cost.** None.

**Test.** `TestAConditionTakesATypesAliasAndAFloatAtItsBound`.
