# REC-12: A mistaken takeover is taken while the witness hears the twin

- **Found by** the review of the record, and then shown on real processes.
- **Showed as** reads that went back for up to 0.55 s.
- **Cause.** The region priced at once, before its twin had heard.
- **Fix.** With a witness, a takeover keeps only what the witness has given, unless it has `--witness-stopped`. [The design](../guards.md) has the options and the cost.
- **Test.** `TestWithAWitnessAMistakenTakeoverIsRefused`, and `TAKES_ANY` in the witness's model.
