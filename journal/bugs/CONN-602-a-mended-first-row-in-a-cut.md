# CONN-602: A mended first row shifts the numbers in a cut

**Found by** a check of the connectors' fixes on real processes.

**How it shows.** In a cut, the first row of a CSV without headings is a dead letter. It is mended, and the second run reaches the other region: 20 rows count as 39.

**Cause.** `askNumbering` in internal/connector/trace finds no batches there, and numbers by record, which has shifted by one. It is another case of CONN-503.

**Fix.** That of [CONN-606](CONN-606-a-file-gains-an-identity-in-a-cut.md): a first row without a place is no plain way, so both regions have a claim of it. In a cut, a region that has the claim and none of the events refuses the mended file.

**Cost.** That of CONN-606.

**Test.** The case "is mended" of `TestAFileIsSentInOneWayThoughTheRegionsAreCutOff`, which failed without the fix.
