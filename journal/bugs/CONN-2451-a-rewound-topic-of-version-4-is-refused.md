# CONN-2451: A rewound topic of version 4 is refused

**Open.** Found by [a check of upgrades](../runs/upgrades-to-version-5.md) at fd0a910b, on real processes.

**How it shows.** Version 4 read two topics under different identities. This version restored its backup, and the groups were rewound. Every source exited, and asked for `--distinct-from`. With that, each record counted once.
A rewind between the two versions' sources shows the same, without a restore.

**Cause**, by reading. `findStanding` in internal/connector/kafka knows version 4's topics by the metadata of their offsets, which a rewind erases. The topic is then checked as a new one. It is not fixed, and no fix has been tried.

**Test.** Its script in test/openbugs/kafka.
