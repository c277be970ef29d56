# OP-201: A takeover that is refused has been obeyed by some logs

- **Found by** the check of operators' tools, on real processes.
- **Showed as** 5 of 24 cells with two owners, after a refused takeover and a true resume.
- **Cause.** An open log obeyed the first round, before a dormant one had refused it.
- **Fix.** Each log first says that it is ready, and none takes over until all have. If one fails in the moment between, status names the takeover as part done.
- **Cost.** One more round of 0.1 s. A survivor takes over nothing while one of its logs has no leader; that command failed before, too. A first version waited only 0.5 s for such a log, which would have left the bug to a log that was restarting.
- **Test.** `TestNoLogTakesOverUntilAllAreReady`.
