# CONN-608: send stored a half-written line of a file that was its standard input

**Found by** a check of the connectors' fixes on real processes.

**How it showed.** `send - < FILE` stored a last line that `send FILE` refused.

**Cause.** Standard input was always copied aside, so CONN-508's check never saw the file.

**Fix.** A regular file is read in place, from its present offset, however it was given.
The same check found that the changelog named only split numbers among the rows that are now refused. It names texts too.

**Cost.** None.

**Test.** `TestSendStoresNoLineThatIsStillBeingWritten`.
