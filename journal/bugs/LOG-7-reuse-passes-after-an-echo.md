# LOG-7: A reused identity with the same bounds passes after an echo

**Open.** Found at 03d6772.

**How it shows.** Both regions take the same events, in different batches. A sender then sends other content under the same bounds as its first batch. That is acknowledged as duplicates, where `identity_reused` is promised.

**Cause.** In `Sift` of internal/log/dedupe, a record that is only partly covered, and so is judged by its times alone, outranks a whole one whose digest differs.

**Tried.** Nothing yet.

**To try.** Let it do so only if the two may be different versions, as after a clash.

**Shown by** `TestAReuseWithTheSameBoundsIsRefusedAfterAnEcho` in internal/log/shard.
