# ORD-307: An abandon that has acted says that it did nothing

- **Found by** the check of the fixes to orders, on real processes.
- **Showed as** a command that failed 9 s into its 30, after a survivor had restarted.
- **Cause.** It repeats the order under its first guard, and passed the refusal on.
- **Fix.** Once the order has been taken, the command goes on under a new guard. The operator's word holds until it ends.
- **Test.** `TestAnAbandonThatHasBegunOutlastsARestart`.
