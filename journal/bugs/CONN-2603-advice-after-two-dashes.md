# CONN-2603: `send`'s advice fails if the file follows `--`

**Open.** Found by the check of [CONN-2402's fix](CONN-2402-an-empty-source-spoils-the-advice.md), which didn't cause it.

**How it shows.** The command that `send -- FILE` prints for a mended file fails with "accepts 1 arg(s), received 3", and sends nothing.

**Cause.** `sendAgain` adds its flags at the end.

**Tried.** Not fixed, for lack of time.

**Test.** [Its script](../../test/openbugs/kafka/CONN-2603-advice-after-two-dashes).
