# OP-601: A rebuild's gap doesn't grow

It is open, and [a script](../../test/openbugs/leads/OP-601-a-rebuilds-gap-does-not-grow) shows it. No fix has been tried.

**Found by** a check of declared gaps on real processes.

**How it shows.** The west is only cut off, is taken for destroyed, and is rebuilt on three new names. Its old nodes go on acknowledging. Whole reads count none of 10 such events, which lie outside the gap, and status is healthy.

**Cause.** Only an override calls `suspect` in internal/log/recovery, so no node is unheard when a refill declares its loss, and the gap ends as the refill opens.

**A possible fix.** The twin knows the old life's nodes, and could keep the gap growing until they are heard from, or declared destroyed.
