# Epochs by counters

An epoch is a zone's term, then a range's. Takeovers and rebuilds took their zone term from the time of day, and overrides their range term from a count and the time.
Wrong clocks put takeovers out of order ([ROW-6](bugs/ROW-6-takeovers-with-wrong-clocks.md)). Right clocks did the same to one pair of overrides in 23 ([PRICE-12](bugs/PRICE-12-epochs-go-back-with-right-clocks.md)).
The patches had grown to six fields of `Pairing`: traded leads, traded floors and relapses.

## What was built

Each raise has a fixed stride, which clears what the twin can have used unheard: 1 for a handover, 8 by the witness's leave, 16 for an operator's takeover, and 32 for the floor of a new life or a rebuild.
`internal/ownership/lease/terms.go` has the arithmetic, and `internal/log/control/terms.go` the conditions. A search of the first draft broke it five ways, and each condition is the repair of one:

| condition | without it |
|---|---|
| A zone is handed over only while the tables are level | Borrow, hand back, borrow: 17 above what the twin knows. |
| A floor counts only once the twin has recorded it | The twin's takeover is lower than the new life. |
| No takeover by the witness's leave until the tables are level after a new life | It is counted from a floor that the newcomer never heard was recorded. |
| A repeated takeover adds nothing | Two of them outgrow a floor. |
| A region that has been down needs `--after` | No stride clears itself. |

Entries of earlier formats carry the time, and replay by the old rule. Counting goes on from their top.

## Two departures from the first design

**Most admissions raise no zone.** The design raised every zone at every admission. That would have reopened [PROM-7](bugs/PROM-7-old-snapshot-repeats-epochs.md) in its most ordinary form:
stop a region, copy its disks, start it (32 higher), put the copy back in a cut, and resume. Passing over range terms can't make up for a lower zone term.
So every admission records a floor, which also orders lives for the witness. The zones rise to it only if lost entries can hold a zone term: after an override or a resume, or if the twin may have been taken over unawares.
Otherwise range terms pass over the downtime. A restart of one region then also leaves its twin's prices undisturbed.

**The clock stays as a lower bound where no log has run throughout.** A restored backup is any number of strides behind, and before this change a takeover from one was in order.
Counters still order everything that the disks or the operator know of, whatever the clocks read.

## A band for restores

That lower bound let a wrong clock into every restart of both regions. In `both_boot_ahead` they started two hours ahead and admitted each other, and the runbook's restore then took epochs back for two hours.
49e901c7 passed, as a restart raised no zone there. It had the same fault after a takeover.

| option | outcome |
|---|---|
| No clock at an admission or a takeover | Two restarts of both regions, and then snapshots of both put back, take epochs back under right clocks. |
| The restore refuses without `--after` | Breaks the released procedure, and after a real disaster nobody has the number. |
| A fixed margin at a restore | Any margin is some clock's error. |
| **Two bands** | An admission or a takeover counts at most 2^29 seconds, and a restore begins at 2^30. So a restore clears them under any clocks. |

What is left is one restore against another. Both can start from the same bytes, so only the clock or the operator can order them, and `region rebuild --after` is for when the clock was wrong.
A restored cluster's admissions and takeovers [go by the upper band](restores-and-epochs.md). The lower band fills in 2043, and then goes by counters alone.

## What no rule can do

Take one copy S of a region's disks, and these three runs. A, T and R are the terms that an admission, a takeover and a resume pick from S.

1. The twin is down. The region takes over, is put back to S, and both start and admit each other. So A > T.
2. The region is resumed in a cut and dies. Its twin, which was never down, takes over from the same table. So T > R.
3. Both start and admit each other. The region is put back to S, and is resumed in a cut. So R ≥ A.

Both regions see the same admission in 1 and 3, and the region sees the same resume in 2 and 3, so one run must fail. It is 3, the only one in which an operator opens disks that are old.
Right clocks don't help: run 2 has no old disk, so T must pass whatever a clock can make R. 49e901c7 raised no zone at a restart, and so failed run 1 and passed run 3.
We keep the trade, since in run 1 the epochs stay lower for good, and the client libraries drop every price of a healthy cluster.
In run 3 they are lower until the twin is heard, and no `(epoch, version)` has two values. Likewise two openings of S are told apart only by the time, so a region on old disks needs a right clock: the twin's if it is admitted, its own if it is resumed.

Each log counts by itself, and `--after` is one number, so it can lift a log more than a stride above what its twin knows. If that takeover is then lost with its disks before the regions meet, only the clock clears it.
A list of terms, one for each log, would close that, and was judged too much to ask of an operator in a double outage.

## Found on the way

- Raising the twin's zones made a greeting look like a handover, which is withheld until its last price has crossed. The twin would have stopped pricing for the whole drain. Now only a change of owner is withheld.
- A claim to all zones of a home also covered one that had been moved away, and carried the claimant's quotes of it. After a rebuild those are fresh, but after an admission they are as old as the outage. A claim now names such zones as exceptions.
- An admission can undo a handback that is on its way. Zones now count as borrowed until the tables are level.

## The witness

It refuses a life whose floor is below the highest that either log has reported, and forgets a pair once one of its logs has a new twin. Forgetting is a restart, which is always safe.
It no longer supports a region that was down on the record of a twin that is silent ([AUD-3](bugs/AUD-3-takeover-unheard-by-witness.md)). It keeps no commit times any more, since a log that can't prove its disks doesn't ask it.

It relays no admissions. That would only spare the operator when a region loses power during a cut, and would put the witness on the path of events.
