# EDGE-12: `export` succeeds for a span that hasn't ended

**How it showed.** A script names the end of the hour and runs a little early. It exits with 0, and a later export of the same span has more rows.

**Cause.** The command lowers `--to` to now without a word.

**Fix.** It refuses a `--to` in the future. It also took a publication to be committed within 1 s, where the log allows more, and now goes by a page's new `final_ms`.

**Cost.** An export up to now takes 3.5 s rather than 1.

**Test.** `TestExportDoesNotSucceedForASpanThatHasNotEnded` in test.
