# ORD-307: An abandon that has acted says that it did nothing

- **Found by** the check of the fixes to orders, on real processes.
- **Showed as** a command that failed 9 s into its 30, after a survivor had restarted.
- **Cause.** It repeats the order under its first guard, and passed the refusal on.
- **Fix.** The command says that the abandon was begun, and how to go on. Going on under a new guard was tried first, and caused ORD-402.
- **Cost.** The operator must give the order again.
- **Test.** `TestAnAbandonThatHasBegunEndsAtARestartAndSaysSo`.
