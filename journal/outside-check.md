# The outside check, second edition

[The outside check](../test/outside/README.md) was extended from the promises and the documents, without reading the system's code. It was run on separate machines against c36c8cf. On one machine, it then ran against [ccb417e](#at-ccb417e), and against [6bf8f57](#at-6bf8f57). It ran unchanged against [09400a9](#at-09400a9) and [1829226](#at-1829226), and found nothing. At [644b3db](#at-644b3db) it found one late multiplier.
**At none was an event lost, a rule of safety broken by the system, or an epoch out of order. At 6bf8f57 [a cap was late](#a-late-cap) after a node froze**, which broke promise 8's limit of 2 s, and is fixed.
At ccb417e one publication broke a rule, and the record shows that [the rule was wrong](#the-one-objection).
Other runs found a wrong price before c36c8cf, and [late multipliers and a wrong epoch in the history](runs/witness.md#the-outside-check) after it. Those are fixed.

## What was added

The promises were listed again, and compared with the 42 rules that there were. These had none:

| promise | now |
|---|---|
| Products, and caps and rules that name one | `right_cell`, and every old rule on 8 cells of a product |
| `free_drivers` | `free_drivers`, with pings at one time and on the edge of a second |
| A rule's `target`, and a publication's `inputs` | `variables` and `receipt`, over four formulas, of which one fails often |
| `smoothing` and `deadband` | `neighbours` and `deadband` |
| A price under caps and a policy comes to rest at its target | `still_right`, which had covered only cells without them |
| Streams of requests | `answered_once` and `stream_answers`, and every old rule on what they carry |
| A scan of the history misses nothing, at whichever node it goes on | `history_scan` |
| The client that asks too much is the one refused | `greed_refused`, `fair` and `bounded` |
| Nothing is wrong in silence; clashes; a cut longer than the age limit | Seven trials in `trials.py` |

That makes 54 rules. `doctor.py` falsified a record of c36c8cf in 76 ways, at least one for each rule, and each was caught.
The trials failed as they should when spoilt on purpose: with the data deleted in place of garbled (run for one of the three that share that check), a flag that agrees, no rebuild, no clash, and an event more.

## On separate machines

Two runs of 612 s, each on a new cluster: four one-core machines a region and a spare, 80 ms apart, a witness at a third site, and a recorder with eight cores.
A loss of power dropped whatever wasn't fsynced. Caps and the policy changed in both regions throughout. Faults came by a timetable, and each run was made once.

| | first | second |
|---|---|---|
| One node | Killed, frozen, without power, wiped, rolled back, with flipped bits | Started with other settings, cut from all others, without power during a zone's move |
| Rescaling | One added, one removed | One added, one without power while being removed |
| The link | Cut for 25 s, and one way | Cut while a node lost power and another froze; flapping |
| A region | Without power, isolated; both without power at once | Frozen, without power, back with a stale majority, every disk lost and rebuilt |
| Besides | The witness without power; a greedy client | A greedy client |
| Events offered a second | 60,000 | 100,000 |
| Events acknowledged | 36.0M | 53.0M |
| Cell reads judged | 178,833 | 171,679 |
| Multipliers judged, and distinct publications | 941,270 and 23,642 | 912,790 and 22,166 |
| Caps set, and policies | 205 and 205 | 205 and 204 |
| **Wrong, and late** | **0 and 0** | **0 and 0** |
| Oldest watermark in calm or a rescale | 1.4 s | 1.4 s |
| Longest without a multiplier: one node down; a rescale | 2.3 s; 0.3 s | 2.0 s; 0.2 s |
| Slowest takeover by the witness | 3.7 s | 3.8 s |
| Beside the greedy client: refusals of the other, and its longest wait for an ack | 0, and 0.43 s | 0, and 0.55 s |
| Most memory of a node | 713 MiB | 738 MiB |

When the east lost every disk, 18 acknowledged requests were not yet known to have crossed the link. As the guarantees allow, they may count or not, and are left out of the events above.
`twinsurge compare` found the regions equal after both runs, and no node logged an error.

## On one machine

| commit | run | result |
|---|---|---|
| Shortly before 5938d26 | 4 faults, and then all 22, with a witness | 5 and 28 publications broke `neighbours`: the first finding below. One answer each broke `still_right` and `good_request`, which were [too strict](#rules-that-were-changed) |
| b660f15 | All 20 faults without a witness | 6 of the same |
| c36c8cf | 4 faults with a witness; the seven trials | Nothing |
| 70597a8 | All 22 faults with a witness, 5.7M events and 113,738 cell reads; the seven trials | Nothing |

## At ccb417e

Every run that was started at ccb417e is here. They ran one after another on six cores of a shared machine, with their data in memory.

| run | seed | faults | events | cell reads | multipliers | oldest watermark in calm or a rescale | slowest takeover | result |
|---|---|--:|--:|--:|--:|--:|--:|---|
| With a witness | 1042933094 | 22 | 5,613,073 | 113,808 | 594,894 | 1.1 s | 3.9 s | Nothing. This seed had late multipliers at bc6cd45 |
| Without | 380261463 | 20 | 4,125,494 | 82,307 | 435,249 | 1.0 s | By command | Nothing |
| With a witness | 1523072906 | 22 | 5,646,970 | 115,273 | 625,316 | 1.1 s | 3.6 s | **1 `neighbours`**, and nothing once that rule was mended |

With one node down, a multiplier was missing for 2.6 s at most. The seven trials held.
`doctor.py` falsified the last record in 82 ways, for 56 rules, and 79 were caught. The other three broke no promise in that record: two pauses fell where two faults overlapped, and checkpoints made 5 s older were still under 15 s.
They now go into a plain cut, and back by 15 s, and are caught.

The promises were listed once more. The history's rules were weaker than their page said, and are now **stricter**:

- `history_at` judged no time inside a takeover, and would have passed an overruled publication after one. It now also holds each past price to what clients were given at that time.
- `history_same` compared only the listings. The recorder now ends by asking both regions for every cell's price at every other second, and the answers must agree, epoch and version included.
  All 19,507 pairs of the last two runs did. In six cases of the last run a takeover had missed a publication. The first run began before this change, so it has no such pairs; its record passed the new `history_at` and `takeover_price`.
- `fresh` takes in the history, which may not be partial in calm. Only the last run was judged so.

Smaller promises that have no rule were added to [the check's own list](../test/outside/README.md#what-it-doesnt-check).

### The rule on a takeover's price

The change to `takeover_price` in 51f9db9 had a separate reading. **The old rule was wrong.** It wanted the publication with the latest time, but by the promises the higher `(epoch, version)` is in force, so a second takeover rightly goes on from what the first one gave.
The new rule was right in that, but like the old it compared only times, which is less than is promised. Made-up sequences, in which version 34 was overruled by 33, show the difference:

| the next takeover gives | which is | the old rule | 51f9db9 | now |
|---|---|---|---|---|
| 33 again | right | **objects** | passes | passes |
| A step from 33 | right | passes | passes | passes |
| 32, or no publication | wrong | objects | objects | objects |
| 34 again, a step from 34, or a step from 1.0 | wrong | **passes** | **passes** | objects |

A takeover must now repeat, or step from, the last publication that had surely crossed or one that outranks it. All 222 in the two runs with a witness did, and the 42 in the other.

### The one objection

A cut of 12 s healed at 07:03:24.51. At 25.00 the west published `8929a120007ffff` with a watermark of 24.81 and a neighbours' mean of 1.0, where the rule wanted at least 1.05.
The one busy neighbour had itself published an own target of 1.0 at 24.50, from a demand of 59 and a supply of 56. That is exactly the recount of what the west had then, with the east's events up to 12.42.
The backlog raised that target to 1.3 at 25.00, and the cell's next step, at 25.25, had it.

So the neighbour's target came one step late, as [the guide](../docs/guides/caps.md#smoothing) says, and a watermark speaks only for the cell's own events. The rule allowed 2 s, but took them off the watermark, which leaps at a heal.
Around a cut it now wants of the twin's events only those that the owner's region had 2 s before. That is **looser** there, and the same elsewhere. The same record was judged again, and the run was not repeated.

## At 6bf8f57

It has four fixes since ccb417e: to the history after expiry, to the status after an override, and two to smoothing. Each run was made once, on a fresh seed, on six cores of a shared machine with its data in memory.
The trials ran beside the first, and old records were judged beside both.

| run | seed | faults | events | cell reads | multipliers | oldest watermark in calm or a rescale | slowest takeover | result |
|---|---|--:|--:|--:|--:|--:|--:|---|
| With a witness | 1907283383 | 22 | 5,562,206 | 114,104 | 615,631 | 1.2 s | 3.8 s | Nothing |
| Without | 836182536 | 20 | 4,090,727 | 81,065 | 415,299 | 1.2 s | By command | Nothing unsafe, and **3 `cap_in_time`** of 24,002 |

With one node down, a multiplier was missing for 2.7 s at most. The seven trials held.

### A late cap

In a cut, the east took a cap of 1.0. A quarter of a second later east-1 froze, before it had applied the cap to two of its cells, and east-2 took those over. Times are from the cap's commit:

| cell | east-2 first gave the old 1.2, under its own epoch | reads that began after 2 s and got 1.2 | a client first had 1.0 |
|---|--:|---|--:|
| `892a102000fffff` | 1.99 s | At 2.03 and 2.04 s | 2.20 s |
| `892a1020013ffff` | 2.20 s | At 2.24 s | 2.35 s |

**The system was late, and the rule is right.** Promise 8 has every multiplier of the region that took a cap obey it within 2 s, also in a cut, and neither it nor the guide excepts a failover.
From outside, a new holder gives out the price that it inherits, and applies the cap only at its first step, about 0.2 s later. The failover itself was no slower than usual.
The answers were marked partial and their watermarks were below the cap's commit, so the rule of safety, `cap`, held. The run was not repeated, and the rule was not changed.

### The rule on neighbours, read again

5aacf85 and ebd03df had a separate reading. The latter only adds conditions.

**The old rule was wrong.** In the record of [the one objection](#the-one-objection), a read of the neighbour still had the east at 12.42 a third of a second before the publication, and the guide lets a neighbour's target be half a second late.
**The new rule was looser than the documents allow.** It gave a whole 2 s after a heal. And like the old, it went by a watermark that stands still in a cut, so it would have passed neighbours that ignored all their own region's events and policies since the cut began.

Around a cut, a neighbour's target must now also hold what a read of that neighbour in the owner's region held 1 s before, and obey a policy which that region took 3 s before. That only narrows what passes.
Of 1,590 smoothed publications around cuts in the three records of ccb417e, the old rule would have caught a false mean of 1.0 in 486, and 5aacf85 in 416. It is now 780, and none of the true ones fails.
Both records of 6bf8f57 were judged by 5aacf85 and then by this rule, with the same result. `doctor.py` was run only for `neighbours` and `still_right`, and its three forgeries were caught.

## At 09400a9

A new holder now waits for its first step rather than give a price above a cap, and a read of many multipliers asks again for those that its wait has aged. This run was not independent of those two fixes, but the scripts were unchanged.

| run | seed | faults | events | cell reads | multipliers | oldest watermark in calm or a rescale | slowest takeover | result |
|---|---|--:|--:|--:|--:|--:|--:|---|
| Without a witness | 836182536 | 20 | 4,091,570 | 81,733 | 420,876 | 1.2 s | By command | Nothing |
| With one | 1458227445 | 22 | 5,734,888 | 117,445 | 631,191 | 1.1 s | 3.7 s | Nothing |

With one node down, a multiplier was missing for 2.6 s at most. The trials were not repeated.

## At 1829226

After [three more fixes](runs/second-round.md#three-more-fixes), the scripts ran unchanged, once each, on one machine.

| run | seed | faults | events | cell reads | multipliers | oldest watermark in calm or a rescale | slowest takeover | result |
|---|---|--:|--:|--:|--:|--:|--:|---|
| Without a witness | 1303340650 | 20 | 4,178,770 | 83,720 | 435,465 | 1.3 s | By command | Nothing |
| With one | 1504228600 | 22 | 5,619,753 | 114,942 | 582,390 | 1.3 s | 3.9 s | Nothing |

All seven trials held. With one node down, a multiplier was missing for 2.6 s at most. Four reads from the other region, with a patience of 500 ms, had 24 cells refused just after a cap or a lower `max`. That is very likely the wait that d31a061 brought.

A separate reading of the three fixes found one thing: a region that is emptied and started on a build from before 90e402c is never adopted. No release is affected, as the first can't run beside this one.

Held against the promises, the judge lacks these rules:

- A region obeys its own *policy* within 2 s. Checked apart for `max` on these two records, it did, in 343,415 reads.
- A watch stream delivers at all. Only the order and content of what arrives is judged.
- The refusal in a cut is `not_owner`, where any 503 passes. A separate look showed that it was.
- Freshness with a node down, and full windows within 20 s of a restart, which `bench` times; `/readyz`, `twinsurge compare`, and two rebuilds in a row.

## At 644b3db

The scripts ran unchanged, once each, with the nodes and the recorder on six cores of a machine whose others were all busy.

| run | seed | faults | events | cell reads | multipliers | slowest takeover | result |
|---|---|--:|--:|--:|--:|--:|---|
| Without a witness | 692596223 | 20 | 4,030,706 | 81,107 | 419,093 | By command | Nothing |
| With one | 1166049258 | 22 | 5,890,673 | 111,569 | 608,435 | 3.7 s | **One `fresh`** |

All seven trials held, and no rule of safety was broken. The late answer was one multiplier, read in the west, 2,154 ms old, while east-1 was being removed. The planner had changed 2.6 s before, a policy 1.3 s before, a log's leader 0.7 s before and a cap 0.1 s before.
**Its cause has not been found**, and the run was not repeated.

A separate reading of e8fa5f0 and 644b3db found nothing wrong for honest resends, and two small things that are left. If an identity is reused with other content in both regions, and resent after an override, the regions can differ, which the digests should report. And events that are shipped again count in status as accepted. (Since d3a19be7 nothing is shipped again, and `TestAResendIsAcknowledgedWhateverItsClientHoldsAfterAnOverride` holds status to that.)

## Findings

1. **A price dipped when smoothing was turned on.** For its first step a cell took all its neighbours as 1.0, whatever they were. Since cf94847 it waits for them, and 9,984 smoothed publications on separate machines were right.
2. **The deadband is measured to the target as capped**, which no document said. A price of 1.0 under a cap of 1.2 and a deadband of 0.4 stays at 1.0, however high the demand. The guide now says so.

## Rules that were changed

- `good_request` is **looser**. It called a refusal of a cap wrong, whose `until_ms` had passed while it was being resent in a fault. It now accepts that one refusal, if the time has indeed passed.
- `still_right`, in its new part, is **looser** than first written, for the second finding: a price may rest within the deadband of a cap.
- `receipt` was loosened with the fix of the first finding, to let any drop to a cap or a `max` leave out `neighbours_target`. It is now **stricter** again: only within 3 s of a rule that didn't smooth that cell.
- `doctor.py` no longer needs a faultless record. It counts only objections that the true record doesn't get.

## Fewer excuses

A second reading found six places where the judge asked less than the promises. No rule was loosened in closing them.

| it was | it is |
|---|---|
| Freshness only in calm, a rescale, or with the witness down | Also in a zone move, with one node down, and beside a greedy client |
| A fault excused lateness until status was healthy | For 30 s after it was undone at most, and health is owed within 90 s |
| Acks and reads were pooled by region | Each source and each node is timed too |
| With a node down only multipliers were timed, and any 429 or 503 was lawful | Acks and reads are timed then too, and nothing may be refused in calm |
| The bulk load was judged by a count for each cell | Also by the sum of a random fare for each batch |
| `min_watermark_ms` could wait for ever, a stream could be silent, and a late cap was only late | `waited` and `delivered`; `cap_in_time` and the new `max_in_time` are rules of safety |

`doctor.py` has a forgery for each, and each was caught. Two runs were made, on four cores of a machine that was overloaded several times over, so their timing proves little.
One with a witness and seven faults broke no rule. One with every fault (seed 2) broke none of safety, and had 262 partial answers beside the greedy client, up to 2.01 s old, which the old rules excused.
That is probably [FLOOD-1](bugs/FLOOD-1-prices-age-in-one-request.md).

## Not covered

- **ccb417e, 6bf8f57, 09400a9, 1829226 and 644b3db were checked on one machine only**, where no fault loses unsynced writes. Only c36c8cf has a verdict from separate machines, and the nodes' code has changed since, in leases, rebuilds, `region abandon`, the disk's reserve, smoothing, drains and the history.
  A run on separate machines at b6e2081 was cut off half way, and its record was lost unjudged. No machine time was left for another.
- No run aims at a takeover that misses a cell's very first publication, which ccb417e mended.
- Nor does any aim at the four fixes in 6bf8f57: none outlasts the history's span, has an override lose only prices, or is built to let a neighbour's target lapse. The runs show only that those fixes broke nothing that is checked.
- No fault aims at a holder that fails just after a cap is set. [The late cap](#a-late-cap) was met by chance, so a run without it doesn't show that it is gone. `TestANewHolderGivesNoPriceAboveItsCeiling` does.
- The load is a twentieth of the standard one at most. Windows and prices are recounted for 42 cells; for the other 4,116 only the totals at the end.
- The greedy client lasts 30 s, so it meets the limits on intake, CPU and request memory, but fills no store and no disk.
- While a node or a region is down, a smoothed price's neighbours are held only to 1.0 and 5.0. The limit of 3 s on a missing multiplier isn't judged where two faults overlap.
- Wrong clocks, slow or full disks, tokens and TLS, the client libraries, and the rest of [the check's own list](../test/outside/README.md#what-it-doesnt-check).
