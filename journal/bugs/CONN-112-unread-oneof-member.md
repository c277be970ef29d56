# CONN-112: An unread member of a oneof spoiled its record

**Found** by the check of the connectors on a real broker.

**How it showed.** Each was a dead letter.

**Cause.** An unknown type was expected as a varint.

**Fix.** Its wire type isn't checked.

**Cost.** None.

**Test.** `TestSchemasAreReadAsTheirSpecificationsSay`.
