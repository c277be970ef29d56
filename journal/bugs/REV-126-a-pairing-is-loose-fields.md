# REV-126: Any step may set any field of a pairing

**Found** by a review. `Life.change` asserts how a life may change, and nothing did that for the 25 fields of a `Pairing`, where many bugs of recovery have been.

**Fix.** `brokenRule` in internal/log/recovery has the rules, and `Seal` stops a leader before it proposes an entry that breaks one.
A `change` function around each edit was the other option. It would miss the steps that replace the whole pairing, and would see half-made ones, since several steps fill one entry. So steps still set fields, and one function judges the outcome.

**Cost.** None but for the rare entry that has a pairing.

**Tests.** `TestAPairingChangesOnlyByItsRules`. Every test of a log, and every seed, now checks the rules too.

The review's other half, that a stored position should name what it was read under, is not part of this.
