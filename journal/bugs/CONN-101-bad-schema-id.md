# CONN-101: One bad record stopped the source

**Found** by the check of the connectors on a real broker.

**How it showed.** It waited for the registry for good.

**Cause.** An ID above 2^31 got an answer like a proxy's.

**Fix.** Such an ID is not asked for. A GUID's 404 is believed if the registry lists its subjects.

**Cost.** None.

**Test.** `TestOnlyASoundRegistryIsBelievedThatASchemaIsMissing`.
