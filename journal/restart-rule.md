# The restart rule, and ownership, under a model checker

**The problem.** Every log that we tried lost acknowledged records when a replica came back with an old disk
(`log-trials/`). Our answer is new, so nothing in the literature vouches for it: a restarted replica takes a
fresh Raft ID, and a group with no quorum of running voters needs a pledge from every voter's node. The first
draft said: pledge if the term is higher than yours and the candidate's log is no shorter; it is safe as long
as some disk that held each committed entry is not rolled back. That was wrong in six ways.

## What modelling found

| flaw in the draft | found by | repair |
|---|---|---|
| Both voters of a term lose their disks. The term is used again, or an entry that bears it outranks committed ones. | writing the model; Spin confirms | A unanimous election opens a new era of terms. |
| A rolled-back candidate stands again at the same term, and wins on copies of the old pledges. | the same | A pledge answers one ballot only. |
| Deleting a replica that has moved away is a rollback, and nobody had counted it as one. | the same | A tombstone keeps how far the log went. |
| Removing a dead ID before admitting its successor leaves a roster of two nodes. One old disk brings it back, and two nodes are then "everyone". | Spin, with one rollback | Add before removing. |
| B pledges to X. Others win a later era and commit. One of them is rolled back and pledges to X too. | Spin, after 7.9 million states | Poll everyone first, and pledge only under the ID given to the poll. |
| The assumption was too weak to be true: the disk that survives may be a learner's, which nobody asks, or may have got the entry after it pledged. | Spin, three counterexamples | It must be one of the voters that committed the entry. |

The fifth is the point of Michael et al., *Recovering Shared Objects Without Stable Storage*: a quorum counts
only if its members were all alive at one moment. We had read it, and missed it anyway.

For ownership the draft said that a takeover raises a zone's term to the survivor's parity, and that a region
which was down is mute until it hears its twin. Two things were missing:

- The twin's word must answer a question asked since the restart. A delayed message otherwise unmutes.
- West dies and east takes over; east dies, west returns and is told to take over. Both orders are truthful, yet
  west publishes under a lower term. Raising by two doesn't help, since east may have taken over any number of
  times, and no count can: regions that never talk have nothing in common but the time of day. So a takeover's
  term is at least the clock's seconds. Uniqueness still rests on parity alone.

## Two of four

Voters are added before they are removed, so a log has four during a move, for 2 s or more if the leaving node leads, and for a moment after each restart.
In chaos seed 312329132 the leaving node died then, and a full disk restarted a second replica. Two running voters are no quorum of four, and the unanimous election waited
for the dead node. Reading the code showed a worse case, of one fault: a node that dies again just as its new ID is admitted takes two of the four votes with it.

| option | verdict |
|---|---|
| Joint consensus, so that there never are four | A move would be no more fragile than three voters, and no less: the seed would still wait unless the restarted replica was the new one. It changes the stored roster. |
| Remove first, then add | A roster of two nodes, which `SHRINK` shows to be unsafe. |
| **Running voters that meet every quorum may do without a silent node** | Chosen: `quorum/tie.go`. It is the observation of Howard et al., *Flexible Paxos*, and needs no new message. |

The plain form of it is wrong in three ways, each of which the model keeps as a variant that must fail:

- **The other half may be running too**, across a partition. So the silent nodes must be fewer than half of the voters (`ANY_HALF`).
- **Rosters take effect on commit**, so {A, D} of {A, B, D} can commit an entry *after* the one that adds C, and {B, C} are half of the new roster and lack it. So the test must hold for the
  roster before as well (`NO_PRIOR`). To get free of that one, a leader commits an even roster a second time.
- **The silent node keeps a seat**, under an ID that nobody has, or the new roster might name two nodes (`NO_SEAT`).

The last showed that an override had the same flaw. A replica asked the plan's nodes if an override had left it alone, but not if it had left two. Now it does.

What still waits: one of three voters dead and a second restarted, which safety demands of a restarted process; a tie within one commit of the fourth voter's admission, unless both
survivors were voters before; a tie whose best log has been trimmed past its last two rosters since it was opened; and a tie-break that is interrupted, since to pledge is to stop being a running voter.
A replica that a full disk restarts *within* its process could keep its ID, having forgotten nothing. That is not built, since it would be a second kind of restart to prove.

## Overrides that know nothing of each other

An override may lose the entries that gave out leases, so the terms after it start 2^24 higher for each override so far. That failed when the count was lost too, and the simulator avoided the case by
giving up data only in a healthy region. Raising the *region* term by the clock, as a takeover does, would have taken zones back from a twin that had taken them over unheard. Instead the lower
23 bits of the first publisher term are the override's era, which is the time of day in hundredths of a second. Two overrides with the same count collide only if their clocks read
the same, modulo 23 hours, to within a hundredth of a second for each term used. With a known count nothing depends on a clock, as before.

With the simulator's rule gone, and the fault drawn in nearly every seed, 4 of 2,500 seeds still shared an epoch, for another reason. An override had left one voter, whose disk then went back. The election that
followed was unanimous and no override, yet entries were gone. Such an election now counts as one, and the same 2,500 pass. Since that can happen unasked while leases run, holders now keep their ranges and get
new terms, where the table used to be cleared.

Seeds 200,001 to 205,000 pass on 75731db. A tie was broken in 104 of them, and 684 had an override.

## Entries that no disk holds

A replica that an override has left behind deletes its log, and keeps a *floor*: where the winner's log ended. It backs no candidate that is short of it. In seed 426782 the winner was a sole voter,
and a flipped bit cut its log short before the others had caught up. So every log was below a floor, and every election was refused. That was right, as committed entries were gone. But status names only
nodes that are silent, and all three had answered, so the operator was told nothing and had no word to give.

| option | verdict |
|---|---|
| Go on when everyone has answered | Loses acknowledged events unasked, though a later copy of the disk may exist. |
| Name the replicas that refuse, to be abandoned like any other | No new message. But abandoned nodes aren't asked, so three that were all named would each elect itself. |
| **A word of its own, `--lost-entries`, that waives floors and asks everyone** | Chosen. An elector says when a floor is its only objection, and a replica below its own floor surveys too, so that status can say so. |

The election is an override like any other, so the rule that the model checks has not changed. The simulated operator gives this word whenever any replica's status asks for it, also in seeds that must lose nothing.

## Making the models small enough

The first ownership model had a reader that could pause between its two checks of the fence, and did not finish
in 100 s. A read returns the right that its node had at one instant between its start and its end, so checking
each right as it arises is the same property. That model still passed 9 million states without finishing for two
handovers; forgetting a node's table when its lease ends, and making only one region slow, brought it to 100,506.

The restart model doesn't number IDs. A roster only counts each node's IDs and says whether the present one is
among them, so histories that differ in names alone are one state.

| search | states |
|---|---|
| restart: 3 entries, 2 restarts, 1 unanimous election | 14,419,239 |
| restart: 3 entries, 1 restart, 2 unanimous elections | 18,777,547 |
| restart: 2 entries, 2 restarts, 2 unanimous elections | 6,326,830 |
| restart: the hard case, then 2 more restarts | 13,426 |
| restart, four nodes, D proposed: 2 entries, 1 restart, 2 elections | 9,455,357 |
| restart, four nodes, D added: 2 more entries, 1 restart, 1 election | 8,151,086 |
| ownership: 2 grants, 2 moves, 1 outage | 1,877,457 |

The first four were counted before ties were added. These bounds are small. The counterexamples above needed at most three entries and two restarts, which is some
comfort and no proof.
