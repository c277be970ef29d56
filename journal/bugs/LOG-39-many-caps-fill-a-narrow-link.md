# LOG-39: A backlog doesn't drain over a narrow link while both regions keep changing many caps

**Open.** It is what the fix of [LOG-8](LOG-8-backlog-on-a-narrow-link.md) leaves. No fix has been tried. Nothing is lost, and no answer is wrong.

**How it showed.** In two [long runs](../runs/last-faults.md) of `chaos`, both early rounds of `narrow_cut` drained, and none of the three that came after 20 minutes. Events were 43 to 49 s behind when the 90 s were up (P14), and drained in 2 s once the link was widened.
Those runs change a cap or the policy about every 2 s. On a new cluster the fault ends after 33 to 40 s, as it did at cd4a5653.

**Cause.** A shipment carries what the twin's register lacks, which the sender can tell only from a digest that its own register has had. While both regions change their caps and the link lags, neither knows the other's digest.
So every shipment of the backlog carries every record, and that keeps the link lagging. The test shows this with 500 caps, and drains without them. That the runs had the same cause is inferred: their traffic was not measured.

**To try.** Send only what has changed since the last shipment, and everything after a rewind. The twin would have to show that it has the earlier records, or it could pass a cap's commit time without the cap (P30).

**Shown by** `TestABacklogDrainsThoughBothRegionsKeepChangingManyCaps` in internal/log/shard.
