# LOG-7: A reused identity with the same bounds passes after an echo

**Open.** Found at 03d6772, and fixed but for a log that has had a clash.

**How it shows.** Both regions take the same events, in different batches. A sender then sends other content under the same bounds as its first batch. That is acknowledged as duplicates, where `identity_reused` is promised.

**Cause.** In `Sift` of internal/log/dedupe, a record that is only partly covered, and so is judged by its times alone, outranks a whole one whose digest differs.

**Fixed so far.** Two records can be different versions only if the later one came with a clash. The ledger notes the time of the last, and past it the digest decides. Nothing stored has changed.
`TestAReuseWithTheSameBoundsIsRefusedAfterAnEcho` in internal/log/shard shows that.

**What is left.** Records from before a log's last clash, or before its snapshot if it has ever had one, are judged as they were. Refusing there would refuse a true resend of the twin's side of a clash.

**To try.** Mark the records that took part in a clash, which takes a new version of the block of identities.

**Shown by** `TestAReuseAfterAnEchoIsRefusedThoughOtherEventsHaveClashed` in internal/log/shard.
