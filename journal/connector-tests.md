# Connectors' tests that version 5 changed

| test | change | why |
|---|---|---|
| Identities that start in a cut | The old case now gives `--without-other-region`. A new one has no flag, and allows no double count | A new identity waits |
| A source's token | A token without the registry's prefix must now work, still be held to the registry, and store no event there | Version 4's guide gives no such prefix |
| The upgraded cluster in a cut | Its source gives `--without-other-region` | It is the cluster's first |
| The hour that repeats, in two tests | They set `time.prompt`, and one also checks the refusal without it | REC-18b |
| The spelling of numbers in conditions | The version 1.1 is in quotes | USER-106 |
| One pass finds what gjson does | A path in a query's syntax may differ, if the query found no scalar | USER-115 |
