# GATE-401: The quick JSON writer doesn't escape the region of a price's gap

**Fixed.** Found by `FuzzAnswers` in CI, after 87 s.

**How it shows.** A `Multiplier` whose gap has a quote in its region is written as broken JSON. Nodes only ever put `east` or `west` there, so no client saw it.

**Cause.** The field was added to the writer, and not to its test of which strings need escapes. The tests' `fill` left out every optional message, so only the fuzzer could reach it, and by chance.

**Fix.** The region is tested like the other strings. It costs one comparison.

**Test.** `TestAQuoteInAnyStringOfAPriceIsEscaped` tries every string that the schema has, so the next such field fails at once.
