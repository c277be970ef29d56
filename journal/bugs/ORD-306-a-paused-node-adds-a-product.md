# ORD-306: A paused node adds a refused product at any later time

- **Found by** the check of the fixes to orders, on real processes.
- **Showed as** a product that appeared as a node woke, 30 s after the heal.
- **Cause.** Only settings and moves had `expires_ms`.
- **Fix.** Signals and products have it too, and both clients give it, at the cost of one read.
- **Test.** `TestADeclarationThatHasExpiredIsNotProposed`.
