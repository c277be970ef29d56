# PRICE-5: One policy of 7 KB stalls log shard 0 for minutes

**Open.** Found at 03d6772.

**How it shows.** A policy has 16 targets of lists that are nested 190 deep, within every limit. Reads in the other region were partial for 140 s.

**Cause.** CEL's type check is far worse than linear in that nesting, and runs before the limit on parts. The log's leader compiles the policy in its own actor, at every repeat of the order.

**Tried.** Nothing yet.

**To try.** Limit the parser's depth. Look for the order before compiling it, and keep the compiled policy when only caps change.

**Shown by** `TestATargetIsQuickToCompileOrToRefuse` in internal/settings/formula.
