# CONN-108: A proto2 enum's default was lost

**Found** by the check of the connectors on a real broker.

**How it showed.** 20 drafts counted.

**Cause.** The option was interpreted before the field was known to be an enum.

**Fix.** It is copied to the descriptor.

**Cost.** None.

**Test.** `TestSchemasAreReadAsTheirSpecificationsSay`.
