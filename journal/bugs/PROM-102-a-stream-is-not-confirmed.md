# PROM-102: A stream gives older epochs, prices above a cap, and the past

**How it showed.** The outside recorder saw it in every run with cuts and crashes. It is what was left of PROM-12, PRICE-22 and PROM-15.

**Cause.** A stream gave what its region's log held, and never asked the owner.

**Fix.** [Each line waits for a warrant](../streams-are-confirmed.md).

**Cost.** See there.

**Tests.** warrant_test.go in internal/gateway. The tests in internal/gateway/watch were given holders that confirm everything, and take twice; they assert what they did.
