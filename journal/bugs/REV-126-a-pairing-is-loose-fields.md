# REV-126: Any step may set any field of a pairing

**Found** by a review. `Life.change` asserts how a life may change, and nothing did that for the 25 fields of a `Pairing`, where many bugs of recovery have been.

**Fix.** `brokenRule` in internal/log/recovery has the rules, and `Seal` stops a leader before it proposes an entry that breaks one.
A `change` function around each edit was the other option. It would miss the steps that replace the whole pairing, and would see half-made ones, since several steps fill one entry. So steps still set fields, and one function judges the outcome.

**Cost.** None but for the rare entry that has a pairing.

**Tests.** `TestAPairingChangesOnlyByItsRules`. Every test of a log, and every seed, now checks the rules too.

The review's other half is that a stored position should name what it was read under. One digest in each, with a refusal if it differs, would refuse every cursor after any restart that begins a new life. So each has its own rule.

| position | what it is tied to |
|---|---|
| A cursor of the history | Its range, its filter, and the terms of the last steps that it passed ([REC-14](REC-14-a-cursor-outlives-a-resume.md)) |
| The Kafka sink's | Its topic, from which it reads what it has written ([CONN-110](CONN-110-sink-widened.md)) |
| The Kafka source's offsets | The cluster's other groups ([CONN-104](CONN-104-from-in-the-other-region.md)), and the scheme of identities ([CONN-120](CONN-120-key-format.md)) |
| A range's checkpoint | Each log's incarnation and last override, and [what it had counted of a lost history](LOG-704-both-regions-lose-entries.md) |
| The note that a set-aside log has been taken | Nothing, so `region take-back` doesn't go by it |

The last was found by making this list: files that a log had taken, and then lost again, could not be sent. `TestFilesThatWereTakenAreTakenBackAfterASecondLoss` was seen to fail for that.
