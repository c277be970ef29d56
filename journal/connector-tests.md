# Connectors' tests that version 5 changed

| test | change | why |
|---|---|---|
| Identities that start in a cut | The old case now gives `--without-other-region`. A new one has no flag, and allows no double count | A new identity waits |
| A source's token | Only additions: a secured source is held to the registry, and a token without its prefix can't reserve there | P58 |
| The upgraded cluster in a cut | Its source gives `--without-other-region` | It is the cluster's first |
| The hour that repeats, in two tests | They set `time.prompt`, but for the upgraded topic, and one also checks the refusal without it | REC-18b |
| The spelling of numbers in conditions | The version 1.1 is in quotes | USER-106 |
| One pass finds what gjson does | Where a query finds no scalar, the path must give what its keys lead to | USER-115 |
