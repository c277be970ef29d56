# ORD-104: The witness has a resumed region taken over

- **Found by** the check of operators' orders, on real processes.
- **Showed as** both regions pricing a zone after two true resumes.
- **Cause.** A resume made the region exempt, while the twin and the witness still had it as bound and silent.
- **Fix.** A resume exempts a region with a witness only with `--witness-stopped`. [The design](../guards.md) has the options and the cost.
- **Test.** `TestAResumedRegionGivesNoPriceThatTheWitnessMayGiveAway`, and `RESUME_EXEMPTS` in the witness's model. The script that first showed the bug required a price after the resume; the test allows none, and still fails on two owners.
