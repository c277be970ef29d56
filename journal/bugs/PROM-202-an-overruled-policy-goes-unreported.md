# PROM-202: A policy that loses in a cut is not reported, if the winners are large

- **Found by** the check of clients' records against the promises.
- **Showed as** a healthy status with no notice, after three large policies had overruled the other region's.
- **Cause.** Conflicts were worked out from the register alone, and the loser went straight to the archive.
- **Fix.** The leader that crowds such a policy of the twin's out notes it in the register's horizon. Working it out from the archive later would give false reports, since the archive may drop a policy's successor first.
- **Cost.** Two fields of the horizon.
- **Test.** `TestAPolicyThatLosesToLargeOnesIsReportedUntilTheNext`.
