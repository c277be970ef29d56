# The twin admits each life of a log

## The problem

A log that had been overridden or wholly restarted acknowledged events first, and asked its twin afterwards. Each fork that this allowed had a repair: events and prices were logged again, shipments bore tickets,
the twin kept track of sides, and abandoned replicas bequeathed their entries. Four rounds of fixes closed about as many bugs as they opened, and LOG-3, LOG-35, ROW-8 and STATE-18 were held to have no fix.
Each of those arguments assumed that such a log must take events unheard.

## The design

`quorum` says when a new life begins. `internal/log/recovery` keeps it dormant until the twin has recorded it, and the twin takes shipments only from the life that it has recorded. The package comment has the four steps.
A log that fails the test is refused for good, gives the twin its events as salvage, and is rebuilt.

It costs availability in double faults. A region that loses power in a cut takes no events until the heal or `region resume`, and one that has lost only prices now stops until its rebuild, where it used to serve.

## Choices

| question | chosen | instead of | why |
|---|---|---|---|
| What must the log have of the twin's position? | The twin's last entries with events and with prices, and none of its own between those and the position | The very entry | An idle log closes time ten times a second, so almost any laggard lacks an empty entry that crossed, and would cost a rebuild of the region. The second half is for a deposed leader's uncommitted proposals, which an override commits. |
| Does a dormant log close time? | Yes, with empty entries | No entries at all | Leases, ranges and the hand-back of prices all need entries. It can run ahead of the clocks in a cut, as before. |
| How does a life get past the last one's watermarks? | It waits 3 s, asks, and opens once its own time passes the twin's answer | Committing the twin's time plus 3 s | A leap would carry a twin's wrong clock into a sound region. A slow clock now costs a wait of its own length. |
| When does the twin record a lone survivor? | Only once it has two voters, and 30 s have passed | At once | A recorded life shuts out every other set of disks. Until then, the abandoned disks can still be admitted in its place, with no rebuild. |
| Can a refused log admit its twin? | No | Yes | Its record of the twin may be as old as the rest. An operator is needed anyway, and the rebuild admits the survivor. |
| Who can refuse an admitted life? | The recorded twin, or a life that asks to succeed it | Any greeting | Or one region on the wrong disks would stop both. |
| When does a refused log hand its events over? | At once | At the rebuild | They were acknowledged, and the operator may empty those disks. If the twin lacked any, every life of that region is refused until the rebuild, even one that was serving. |
| Which earlier lives are remembered? | Those that asked to be recorded, and 32 before the last admitted one | All | Restarts in a cut then don't lengthen the list. |

## A step of the clocks

A pause of a machine can stop its uptime, so 30 s on the time of day also ended a life. A step of +90 s in one region then cost 5.6 s of acks in `clock_steps`, which 49e901c7 had passed.
A replica now stands still for up to a second, and goes on if most of the twin's replicas, asked afterwards, tell the time of its last entry. In a cut, or if the twin's clocks stepped too, the time may have passed.
The twin's record of the life would not do as evidence, since it can change a moment after the answer. Nor would its uptime: it may have been paused too, and have woken first.

## Gaps

A life that opens after an override, a refill on empty disks, and a dormant survivor of a rebuild each declare the commit times from the twin's position to the present. The twin declares those of salvage that was too old to take.
The list is a set that only grows, and rides in greetings until the digests agree, so the entry that moves a watermark past a gap already has it.
A gap says that events *may* be missing. Most overrides lose nothing, and no survivor can know that.

Such a gap first ended at the present. `boots_ahead_in_cut` then lost acks outside it, as the lost region had dated them ten minutes ahead. It is now `open_ended`, and holds any later commit time that was acknowledged before it appeared.

| instead | why not |
|---|---|
| End it at the last time that the twin heard of | Mends only a region that was heard again. A gap that ends next year also doubts every sound ack until then, and hides a second loss. |
| No end at all | The same, for good. |
| Have each ack say how far its time is unvouched | Misses regions that both ran ahead (ROW-5), and changes every path of an ack. |

We did not declare a gap at every restart. A whole log that is put back to a copy, while the twin has heard nothing later, sends and receives exactly what it would after a power cut on that copy's disks.
A gap for that case would be a gap for every power cut, and nobody would heed them.

## What went, and what stayed

`doubt`, `stepsagain`, `reship`, `sides`, `bequest`, `quorum/heir`, the tickets and 17 fields of `Pairing` went. The design had wanted `reship` kept, but no ack rests any more on an entry that the twin has passed over: such a log is refused, and salvages all that is unconfirmed.
It had wanted `crossed` gone, but two sides of an override can still both run, and a replica must know whether the twin has its events before it gives way.
`salvage`, `handback`, `spared` and `leftout` stay. The hand-back now recalls both regions' prices, so a rebuild in either direction keeps what a range holds.

## What failed

- **Simulator seed 693**, the one failure of the first 750, stuck with two histories. A disk had one election more than the survivors, and an uncrossed tail, which a bequest used to hand over. Its entries lie in the override's gap, so they no longer hold it back.
- The gateway went on asking other nodes for 5.05 s after a dormant leader's refusal. The refusal now ends the search.
- A drain to a refused twin could wait for ever. It waited for a moment with no question about the caps, and publishers keep asking.
- An override that the plan had dropped never heard of the admitted log, since only a later lineage answered a leader's call.
- With `contested` gone, a range that had read dormant abandoned replicas could go on in the survivor's log at the same commit time. A position now says that its log was never overridden, where it used to say nothing.
- An election on old disks commits their uncommitted tail before the entry that makes the log dormant, and ranges took its commit times for watermarks. The feed now shows both together.
- We guessed that two regions restored to different moments refuse each other. In one log they can't, as each would need an entry later than the other's backup. It takes two logs, or a fork.
