# ORD-301: After a crash, a resume or takeover goes past the witness

- **Found by** the check of the fixes to orders, on real processes.
- **Showed as** two owners and a lower epoch, after a mistaken resume of an exempt region that had crashed in a cut.
- **Cause.** Only a dormant log doubted its exemption, and not one that was only muted.
- **Fix.** Both do, and neither takes over without the word. Such a region now gives no price until it is supported. The test then showed that a lease from before the resume still ran for 2 s, so with a witness a muted grant gives no time.
- **Cost.** Such a region has no prices until it is supported.
- **Test.** `TestNoOrderToARegionThatHasCrashedGoesPastTheWitness`.
