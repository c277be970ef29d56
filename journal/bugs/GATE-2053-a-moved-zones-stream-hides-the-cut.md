# GATE-2053: A moved zone's stream hides a cut

**Open.** Found by a check of the fixes at 86192627, on real processes. 503877a2 has it too.

**How it shows.** A plain stream gave no `unconfirmed_region`, while the owner's price rose to 5.0.

**Cause**, by reading. gateway/follow.go trusts `zonesHint`, which only warrants and reads of areas refresh. No fix has been tried.

**Test.** Its script in test/openbugs/upgrades.
