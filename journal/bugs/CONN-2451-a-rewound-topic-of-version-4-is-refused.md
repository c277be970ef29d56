# CONN-2451: A rewound topic of version 4 is refused

**Found** by [a check of upgrades](../runs/upgrades-to-version-5.md) at fd0a910b, on real processes.

**How it shows.** Version 4 read two topics under different identities. This version restored its backup, and the groups were rewound. Every source exited, and asked for `--distinct-from`. With that, each record counted once.
A rewind between the two versions' sources shows the same, without a restore.

**Cause.** `findStanding` in internal/connector/kafka knew version 4's topics by the metadata of their offsets, which a rewind erases. The topic is then checked as a new one.

**Fix.** It goes by the claim that version 4 made with each poll that it sent, which names the topic, the group and the scheme.
Offsets were also too weak a proof: version 4 commits past a dead letter before any check, so a mirror under another mapping, at which the nodes then refused it, was admitted as checked.

**Cost.** The claim lapses after `--max-age`. A topic that version 4 has sent nothing of since then is checked as a new one, and its source may ask for `--distinct-from`.

**Test.** "two topics are rewound before their upgrade" in `TestWhatVersion4BeganIsFinishedUnderItsReading`, and the mirror that is read by offset in `TestProgramsBeforeVersion5CountNothingAgain`.
