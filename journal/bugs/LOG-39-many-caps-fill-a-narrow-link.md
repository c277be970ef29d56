# LOG-39: A backlog doesn't drain over a narrow link while both regions keep changing many caps

**Fixed.** It is what the fix of [LOG-8](LOG-8-backlog-on-a-narrow-link.md) left. Nothing was lost, and no answer was wrong.

**How it showed.** In two [long runs](../runs/last-faults.md) of `chaos`, both early rounds of `narrow_cut` drained, and none of the three that came after 20 minutes. Events were 43 to 49 s behind when the 90 s were up (P14), and drained in 2 s once the link was widened.
Those runs change a cap or the policy about every 2 s. On a new cluster the fault ends after 33 to 40 s, as it did at cd4a5653.

**Cause.** A shipment carries what the twin's register lacks, which the sender can tell only from a digest that its own register has had. While both regions change their caps and the link lags, neither knows the other's digest.
So every shipment of the backlog carries every record, and that keeps the link lagging. The test shows this with 500 caps, and drains without them. That the runs had the same cause is inferred: their traffic was not measured.

**Fix.** A shipment carries the changes to the register that its own entries hold, as it does their events. So the twin passes no commit time without its changes (P30), and no digest is needed for that.
Alone, that would make an emergency cap wait behind a backlog. So each change is also sent ahead, once: see `replication/register.go`.
The whole register crosses once after a rewind, if the twin's digest is unknown, and once more if the digests still differ after 5 s in which both regions were level and nothing changed.

**Not chosen.** Sending only what has changed since the last shipment, and nothing with the entries. A late copy of an older shipment can fill the gap that a lost one leaves, so there is no rewind, and the twin passes a cap's commit time without the cap.

**Cost.** In a drain a change crosses twice. A cap also goes back once to the region that set it; a policy doesn't.

**On real processes,** `chaos --faults narrow_cut --duration 4m` (seed 4193962281) was given 500 more caps in its first minute, and made 151 changes of its own. All six rounds drained, each 34 to 41 s after its start, with no violation.

**Tests.** `TestABacklogDrainsThoughBothRegionsKeepChangingManyCaps`, `TestACapCrossesAheadOfABacklog` and `TestRegistersThatDifferWithNothingOnItsWayAreMended` in internal/log/shard.
