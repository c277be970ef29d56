# ORD-602: A copy of a resume acts twice

**Fixed.** Found by a test of the fix for repeated orders on real processes.

**How it shows.** A copy that came within its guard's 30 s, after another crash, opened the region again beside a twin that had taken over.

**Cause.** A repeat with a fresh guard was carried out, because a leader that takes over at once needs the order again.

**Fix.** The log notes an order a second time before it is answered. From then on a repeat does nothing.

**Cost.** Twice as many notes of orders.

**Test.** `TestAnOrderThatWasAnsweredDoesNotOpenARegionThatHasCrashedSince`.
