# CONN-120: key_format was no part of the scheme of identities

**Found** by the check of the connectors on a real broker.

**How it showed.** Two regions that read a key as JSON and as text counted every record twice.

**Cause.** The scheme was a digest of the name and each place's first path.

**Fix.** It also has details: the key's format, later alternatives, and positions among columns or a --schema's fields, nested ones included. Schemes conflict only in a detail that both have, so those of version 4 stay valid.

**Cost.** None.

**Test.** `TestASchemeHasAllThatDecidesARecordsName`.
