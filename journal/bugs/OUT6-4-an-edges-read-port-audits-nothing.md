# OUT6-4: An edge's read port refused changes without an audit line

**Fixed. Found by** [the second check of version 6](../runs/second-checks-of-version-6.md), with test/promises/scopes.py.

A port tells a change by the routes of its own doors, and an edge has none for changes. It now takes them from the schema. An edge's lines go to its own log, and follow its `--log-level`.

**Test.** `TestAnEdgeKnowsWhichRefusalsToAudit`.
