# EDGE-12: `export` succeeds for a span that hasn't ended

**Open.** Found at 03d6772.

**How it shows.** A script names the end of the hour and runs a little early. It exits with 0, and a later export of the same span has more rows.

**Cause.** The command lowers `--to` to now without a word.

**Tried.** Nothing yet.

**To try.** Refuse such a span, or wait for it.

**Shown by** `TestExportDoesNotSucceedForASpanThatHasNotEnded` in test.
