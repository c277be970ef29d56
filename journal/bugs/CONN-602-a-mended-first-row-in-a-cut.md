# CONN-602: A mended first row shifts the numbers in a cut

It is open, and [a script](../../test/openbugs/files/CONN-602-a-mended-first-row-in-a-cut) shows it. No fix has been tried.

**Found by** a check of the connectors' fixes on real processes.

**How it shows.** In a cut, the first row of a CSV without headings is a dead letter. It is mended, and the second run reaches the other region: 20 rows count as 39.

**Cause.** `askNumbering` in internal/connector/trace finds no batches there, and numbers by record, which has shifted by one. It is another case of CONN-503.

**A possible fix.** Wait for the other region whenever the numberings differ for a file, and no batch decides between them.
