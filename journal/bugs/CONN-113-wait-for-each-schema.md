# CONN-113: One bad record ended the wait for new schemas

**Found** by the check of the connectors on a real broker.

**How it showed.** 20 sound records were dead letters.

**Cause.** All IDs shared one wait.

**Fix.** Each has its own.

**Cost.** A poll with a new bad ID takes 3 s more.

**Test.** `TestOnlyASoundRegistryIsBelievedThatASchemaIsMissing`.
