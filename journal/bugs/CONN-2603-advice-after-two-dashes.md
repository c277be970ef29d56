# CONN-2603: `send`'s advice fails if the file follows `--`

**Fixed.** Found by the check of [CONN-2402's fix](CONN-2402-an-empty-source-spoils-the-advice.md), which didn't cause it.

**How it showed.** The command that `send -- FILE` printed failed with "accepts 1 arg(s), received 3".

**Fix.** The added flags go before the `--`.

**Test.** `TestAFileThatHasChangedCountsNothingTwice`.
