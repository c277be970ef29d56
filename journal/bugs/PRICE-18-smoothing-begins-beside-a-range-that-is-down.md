# PRICE-18: Smoothing that begins beside a range that is down leaves cells partial, or refused

**Open.** It is what the fix of [PRICE-7](PRICE-7-smoothing-makes-prices-partial.md) left.

**How it shows.** A range has no holder for over 3 s just as a policy first smooths the cells beside its own. Those cells keep their old rule and are partial until it has one, though their own range is sound.
A holder that has started since doesn't know the old rule, and refuses them: see also [PRICE-17](PRICE-17-no-drop-without-a-rule.md).

**Cause.** A smoothed price needs the neighbours' targets, and a range announces those only once a policy asks for them.

**What was tried.** A timer that ends the wait, which gave prices by another rule than the documented one. To announce always would cost every cluster that doesn't smooth.

**Test.** `TestACellBesideARangeThatIsDownStaysFreshAsSmoothingBegins` in the simulator.
