# CONN-111: An unread Avro field spoiled its schema

**Found** by the check of the connectors on a real broker.

**How it showed.** Every record was a dead letter.

**Cause.** The parser is stricter than registries.

**Fix.** A schema that fails is parsed again with its defaults, decimals and aliases mended. Two references that define one type still fail.

**Cost.** None.

**Test.** `TestSchemasAreReadAsTheirSpecificationsSay`.
