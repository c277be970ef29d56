# Agreeing after an override, and knowing it

**The problem.** At c3c671e: kill east-3, send to east, kill east-1 and east-2, start east-3 and abandon the others. West had the event, east never got it, and both said healthy.
A shard ships only what its own region accepted, so nothing ever sent east's events back. Three things can be wrong after an override:

1. The twin has events of ours that our log has lost.
2. The twin has trimmed events of its own that we had merged, and lost.
3. Our ranges and checkpoints are ahead of the log, each copy by its own amount. They count events whose identities the log has forgotten, so a resend counts twice.

## The repair

| option | |
|---|---|
| The twin ships our lost entries back | No outage, but it mends only 1, and only until the twin trims, about 35 s later. An operator is slower than that. With 3 it would count events twice. Not built. |
| Strand every range that is ahead of the log | Mends 3, but there may be no earlier checkpoint, and the region would be down after the very command that is meant to bring it up. Not built. |
| Wipe the region and rebuild it | Mends all three, with code that chaos already runs. But it loses what the region accepted and had not shipped. |
| **Drain, start the logs over in place, and rebuild** | The same, and loses nothing that a log holds. |

Starting over is one Raft entry with a new incarnation. No file is deleted and no process restarts: the ranges are stranded as after any rebuild. Draining is
deliberately not committed. As a phase of the log it needed a way back for a cut, a lost twin and two operators at once; as a leader's promise that lapses, it needs none.

It is the operator's decision, and not automatic, because the region serves nothing while it is refilled.

## A rebuild that cannot end

A range goes on from a checkpoint of the twin's only if every log can: one that is being refilled takes any from after its start, and one that has opened only those from before it did.
In seed 42361 the first log of a rebuild had opened, and the second waited for its twin, which had no leader. A greeting that had straggled for seconds made the second say `refused`, so status asked for a rebuild again.
The first log started over. The second had nothing to give up, so it was passed over, and it opened a moment after the first had begun to be refilled. No checkpoint suited both.

| option | |
|---|---|
| A log that is being refilled refuses to drain | No log would start over beside it. But one whose twin has really disowned it never opens, and would hold up the cure. Not built. |
| It starts over with the others | An order that reaches only some logs leaves the same state. Not built. |
| It opens only while its ranges have checkpoints | They are stranded only once the other log is being refilled, so that is a race. Not built. |
| **Status sees the state, and asks for the rebuild again** | However it came about. The open log drains and starts over like any other, so nothing is lost, and no message or stored format changes. |

The state is a log that is open, one that is being refilled, no range that runs, and one of which neither replica has anything to load. In a sound rebuild every range runs before the first log opens.
A stale greeting can still make a log say `refused` until the next one comes. At worst that costs a second rebuild.

## Publications that an override loses

At first a log noticed only lost entries that had events. If an override lost a stretch that had none, while a price was moving, the twin had publications that the region lacked, and both said healthy.
A script showed it in each of three seeds: a crowd, then two seconds of its climb abandoned, left 32 publications in the east and 37 in the west.

| option | |
|---|---|
| Count an entry with steps as one with events | Two lines, and the script passes. But an override that lost no event then looks as bad as one that did, and status can't tell which region holds the only copy, as in seed 712 below. |
| Put the history in the digests | It expires at each replica in its own time, so there is no equal position to compare at. Not built. |
| **A receipt also names the last entry with steps, and a log records the worse loss** | Status goes by lost prices only once the counts have been compared and agree, so they never decide against events. |

What it doesn't see: a range that ran on ahead of the log may keep publications that never crossed the link. Only its region lists those, which is within the promise.

`TestOperatorCanGiveUpEntriesThatNoDiskHolds` had been losing such prices all along, and so waited in vain for a healthy east. It now allows that one problem, recounts, and then rebuilds and demands health.
`TestAnOverrideThatLosesNothingNeedsNoRebuild` lost nothing only if no price happened to move while its third node was down. Its price now rests first.

## An override that undoes another

Seed 17210 **lost an acknowledged event for good**, once in 24,000 seeds at 1829226. One override went on from a replica that lacked an entry, and the twin merged past that entry's time. A later override went on from the abandoned replica, which had it.
The sender had had no answer, and resent. The log knew the identity, and acknowledged a duplicate. But the twin asks only for what is past its position, so the event was never shipped, the drain found nothing left to send, and the rebuild dropped it.

The ack of a duplicate rests on this: what a log holds, the twin has or will be sent. After an override that is not known of any earlier entry.

| option | |
|---|---|
| Refuse such resends until the twin has confirmed the log | The twin may be dead or cut off, and the last events before a crash are the very ones that get resent. Not built. |
| Ship everything again that the twin had not confirmed | It would save events that nobody resends, too. But it may be a long cut's worth, and must be merged ahead of every later entry, through changes of leader in both regions. Not built. |
| **Ship the resend itself again** (e8fa5f0) | It goes in the entry that acknowledges it, so the twin's watermark covers it. The twin already drops what it is sent twice. It needs nothing from the twin, and is no larger than the request. |

At first the resend was shipped like any new span. A second reading found that the twin then compared it with its own copy, as it does for events that we have forgotten. So a changed resend, which we had taken for a duplicate, counted there alone,
and one request of 15,000 events had the twin's leader reading old entries for 32 s. It now has a field of its own, and the twin drops those seqs by their records, unread: 15 ms. A separate check's 560 random histories of overrides, cuts, trims and rebuilds pass.

What is left: such a resend can be refused for its client's share of identities or disk. And if nobody resends such an event, the first override has given it up, and the rebuild drops it although the region held it again for a time. The regions differ meanwhile, and status says so.

**Seed 63611, at 644b3db, lost an event in the same way with no second override.** That has since been fixed, as [LOG-4](bugs/LOG-4-older-history-returns.md). The log went on from one replica alone, the twin merged past the entry, and then that one disk was put back to a copy from before.
So no record of the override was left in the region, and all three replicas elected a leader for the older history. Nothing marks its entries as doubtful, and the resend is acknowledged and not shipped.
A history can only change at a unanimous election, of which an override is one kind. So the likely cure is to date `twinMayLack` from the latest such election. That would put the resends after every restart of a region on this path, which needs measuring first.

## The comparison

An idle log commits ten entries a second, so by positions every override loses something, and 3 doesn't show in the logs at all. So at first the digests alone decided, and the region
that was overridden last was rebuilt. The simulator showed both to be wrong:

- With five nodes the ranges had counted all the lost events, so the digests agreed, and a resend would have counted twice. A receipt now names the last entry with events that the twin has,
  and a log that lacks that entry records it before it ships anything more.
- In seed 712 the west lost events and the east then had a harmless override. Rebuilding the east would have destroyed the only copy. Now a log that has forgotten comes first, then
  an overridden region whose own events are counted differently. If that leaves a tie, status says so.

The digests:

- **Linear in the totals.** A cell's hash times its counts can be added up from events as they are applied, and from a checkpoint as it is loaded. So nothing new is stored, old data needs no
  migration, and each load checks what the disk really holds. A hash of whole events would cover actors and times too, but pieces don't keep events, so it would be a number copied from checkpoint to checkpoint.
- **Marks, not barriers.** No position in east's log equals one in west's unless both stop accepting for a round trip. But "what each region committed before T" is the same set in both.
  Ending every stretch of the feed at a mark would have cost one pull in 25 a beat of freshness. Instead the feed says what part of a stretch lies past the mark, and the range subtracts it.
- **`both` has no such cut.** Each region counts it at the other's commit time, so a pair that straddles T makes them differ there. Leaving it out was no option: in case 3 a resend
  can leave `east` and `west` equal and only `both` wrong. It is judged when it has held still since the last mark.
- **Through the leaders.** Replicas that compared directly would open a connection across the link for nearly every pair of nodes.

**Cost.** Hashing takes 1.8 ns an event and copy (`BenchmarkOf`). In 30 s profiles of all six nodes at `bench --scale 0.1`, everything in the digests' code was 0.28 s of 27.5, or **1.0%**, on a busy machine.
Over half of that is the `Meter`'s bookkeeping for each range and stretch, which doesn't grow with the load. In that cluster, with east stranded 95 s behind, `region rebuild` took 17 s under the load.

## What the new checks found

The first run of the chaos fault `abandon` (seed 1) reported `invented` in the twin, the region that had lost nothing. The overridden region had forgotten a batch of four, and took it again with one event
changed. The twin judged that by its dedupe record, whose digest says only that something differs, and counted the other three twice. It now reads the first version from its log, as it does for an echo.

The simulator used to stop checking once an override had lost data. It now demands that every replica agrees, that the last reads hold all that the twin had, and that all the twin's reads are right.
A new fault rebuilds a region that needs no rebuild, and then everything is owed.

Seeds 1,000 to 3,999 passed, 62 of them with regions that differed and 381 with a log that started over. A later flag for a stranded twin, set by a receipt that straggled and
never cleared, left seeds 5032, 5116 and 5793 unhealthy before it was committed.
In seed 578 three overrides left nothing of a region's logs. Status asked for a rebuild, but the simulated operator gave that order only after a fault that wipes a region. It now obeys.
In seed 324 a second override lost the entry by which the logs had started over. The twin refuses that earlier life, and the command says to empty the disks, which the simulated operator now does too.

Seed 316 lost an event that was acknowledged *after* an override. One of the two remaining voters had just had its clock behind, so commit times went on from the old end of the log, among
entries that the twin had already merged, and were never shipped. The first entry after an override now waits for the twin's receipt and goes past it. In a cut it waits only while the clock is behind the log.

`TestOverrideOfEntriesThatNoDiskHoldsAnyMore` relied on a slow disk to keep two replicas from copying a log. With other random draws one of them did, and the log rightly went on, so the test failed for
missing its own precondition. It now cuts each off at the moment that it hears of the override. What it demands is unchanged.
