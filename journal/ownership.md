# Leases live in the log, not in etcd

**The problem.** One node must publish each range's prices, a successor must start within 3 s, and no epoch may be used twice, even when disks come back old.

The plan was a lease in etcd, renewed by a committed write. We didn't build that, for three reasons.

1. **Old disks.** Publisher terms would come from a counter in etcd, whose Raft has no hook for our restart rule. One rolled-back member could repeat a term. The log has the rule already.
2. **Load.** 500 nodes renewing every 400 ms are 1,250 synced writes a second into one leader; a one-core node has room for about 1,000 messages. In the log they spread over the shards, and ride in entries that are written anyway.
3. **Simulation.** etcd can't run from a seed. With leases in the log, everything that safety depends on does.

What is left in etcd may then be lost or stale, which made the control plane simpler too ([control-plane.md](control-plane.md)). The rules are unchanged: a holder counts from before it asked and checks before and
after reading a price; an expiry names the renewal that it watched. [models/](../models/README.md) checks them, and fails without the fence. A killed or frozen publisher's prices are back in about 2.1 s with a 2 s lease.

The leader counts a lease from when it first *stored* the renewal, not from when it applied it. Otherwise a dead node's last renewal, committed by the next leader, would add an election to the wait.

## Zones

A zone's owner is the parity of its term, and tables of terms merge by maximum. So the regions just tell each other their tables, in every message, and a handover needs no protocol across the link: it survives a
cut at any step because there is only one step, the local commit of the next term. Each shard hands over its own ranges' cells, so for a moment a zone is split, though no cell is.

## Every replica prices

This is how it began, and is still what the twin does, and a standby that can't hear its publisher. Otherwise [a standby now takes the publisher's prices](deputy.md#one-price-in-a-region).

A successor needs the last price. Streaming publications to the standby and the twin is a second replicated stream that still lags in a cut. Instead all four replicas run the same rule over the same windows, and only the
holder speaks. That was too simple once: a node woken from a freeze took its lease back at once and showed 2.0 in the middle of a 5.0 surge. `twinsurge chaos` caught it. A replica now bids last until it has priced ten seconds in step.

Bidding last is no help when the publisher is dead. A standby that was still catching up then got the lease, brought back the price from before its gap, and climbed from there a step at a time: a reset.
Now one that has missed steps, and has not held the lease for two leases' length, doesn't bid until it has caught up and started afresh at the targets. Meanwhile the multiplier is `unavailable`.
It does bid while it knows of nothing newer, as when the log stands still, or a wrong clock would stop all prices. So one that was cut off can still give its old price, marked partial, until its first news from the log.

## A new owner must have seen what the last one had

An outside check broke "a change of owner doesn't reset the price" twice more. A zone handed back after a takeover stepped down from the returned region's old 5.0, though the survivor had reached 1.0.
And after a stale majority, a restarted replica published 1.9 after 1.0, at a watermark 5 s behind. Each replica had judged its own fitness, from its clock and from heads that are hearsay. Neither knew anything of the last owner.
Now both changes of owner go by what the holders say in their renewals.

- **Within a region**, a bid says how far the range has been priced, and the log keeps the holders' greatest as its *floor*. A new holder is told the floor and can't publish below it: it gives the lease back,
  catches up, and starts at the targets. A replica in step may be one step short, or every planned handover would pause. This also covers the standby that is cut off, above, if the publisher got further than it did.
- **Between regions**, a bid says whether its prices are *steady*: ten steps in a row with both regions' events, after which any two replicas agree. A shard takes a handover on only while all holders
  in both regions are. The old owner publishes meanwhile, so the wait costs no price. The cost is that zones can't be moved out of a region that lags.
  A bid counts for half a lease, and not at all if it was read from the disk. A dead holder's used to count until its lease expired, so a region could be handed a zone just after a crash.

The floor is a place in the log, so it says nothing while the log stands still, though prices go on towards their targets. With one node frozen and another deaf, the third climbed from 3.2 to 5.0 and published that;
the frozen one then woke, won the lease and published 3.7 (chaos seed 2839648188). So a replica that has slept through steps, and held no lease lately, now starts at the targets before it bids, even if it has nothing to catch up with.

A replica's own steps used to count as having priced that far. After a long stall of the logs, in the drain that followed, two replicas each started at the targets of their own moment, 4.6 and 1.7, and the lease passed between them.
The first still bid as in step, for having held it, and brought back 3.6 after 1.6 (chaos seed 2451679832). Now only a step under the lease, a publisher's bulletin, a start at the targets or ten steps of its own in a row count (d1aeeb9).
A second reading found that a replica long in step still got through, as the steps that it had adopted were counted as its own (16a0b70).
The cost is that a standby which has been on its own for a few seconds starts at the targets instead, which it does at once, to spare a failover another second.

`internal/state/replica/succession.go` holds a replica's side of both.

Not built: the grant's commit time as the floor, which needs no reports, but would refuse prices for as long as a shard stalls or a region lags, though the last owner knew no more.
Nor a leap to the targets when a zone arrives, which is a jump whenever the old owner is still on its way there.

`price_reset` had allowed any target that the *older* of the two watermarks allowed. So an owner that was behind excused itself, and a survivor's partial watermark excused any price since the outage began.
It now holds a new owner to the last one's watermark, and a moved zone to all events. The simulator checked no such thing; it now checks the floor in every seed, and a move after a cut in a script.
