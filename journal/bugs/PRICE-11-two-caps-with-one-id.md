# PRICE-11: Of two caps with one ID, an acknowledged one vanished

**How it showed.** A caller picked its own IDs, and used one for different caps in the two regions during a cut. After the heal only the earlier held, even if it was the higher, and nothing said so.

**Cause.** The register keeps one version of each ID, and took any two for versions of one cap.

**Fix.** A leader that merges the twin's records keeps the loser under an alias, a hash of the ID and the cap's terms, which both regions work out alike. Lifting an ID also lifts its aliases.
A lifting in the cut ends only that region's own cap, since its author knew of no other.

To hold two caps under one ID would have changed the merge. A node of the last release would then never have come to its leader's digest, and so heard of no more caps. An alias is an ordinary record.

**Cost.** None. While shard 0's leaders in both regions still run the last release, the bug remains.

**Test.** `TestBothCapsOfOneIDHoldAfterACut` in internal/policy/register.
