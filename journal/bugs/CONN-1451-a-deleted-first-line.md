# CONN-1451: A deleted first line was taken for a mended one

**Fixed.** Found by a test of [CONN-606's fix](CONN-606-a-file-gains-an-identity-in-a-cut.md) on real processes, which had caused it.

**How it showed.** A heading under `columns` was a dead letter, and was deleted. 20 rows counted as 21, and as 40 in a cut.

**Cause.** The claim alone chose the numbering.

**Fix.** The stored batches choose it again. A region that has none refuses the changed file in a cut.

**Cost.** That refusal.

**Test.** The case "loses its heading" of `TestAFileIsSentInOneWayThoughTheRegionsAreCutOff`, which failed without the fix.
