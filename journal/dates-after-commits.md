# Dates after commits

## The problem

On a healthy cluster, the history contradicted 39 of 100 reads of a climbing price. A holder drafted a step 35 ms after a tick, and dated it at that tick. Reads gave the price before until the step was committed, 50 to 150 ms after its date.
A fare could be proved only by its `published_ms`, which for a resting price has left the history.

## The options

| | | |
|---|---|---|
| 1 | Round the date up. Give the price before until then, and from then on wait for the step | A trial took contradictions from 298 of 646 to none of 631. But a holder can't tell a slow step from a lost or refused one, so a moving cell would give no price for as long as its proposals are lost, or the log's time is in doubt |
| 2 | The log refuses a step whose date has passed | Not built. A log that takes over 115 ms to hear of a draft would never move a price |
| 3 | The date is the commit time itself | Not built. Nothing waits for a date, but commits jitter, so four a second need dates ahead all the same, and every stored row and segment counts in ticks |
| 4 | Give the new price, and hold the answer until its date | Not built. A third of the reads of a moving cell would wait up to 100 ms |
| 5 | **Round the date up, and let the commit postpone it** | Chosen. 0 of 100 |

## How it works

A draft has the earliest dates. The leader appends its commit time to the body, and `board.Step.Parse` raises the dates to the first tick after that, so every replica, stream and history agrees.
Whoever has read a log up to a time then has every publication that is dated by it. That time is a read's `as_of_ms`, and needs no clock and no lease.
A zone's new region waits until its own commit time has passed the handover's, or a slow clock there could date a step before the last read at the old one.

- **Before the date**, the holder gives the publication that the step replaces (`publisher/schedule.go`). A successor waits for the date instead, as its predecessor's clock may have been faster. So does the holder after a claim.
- **After the date of a draft that has not come back**, the holder gives the old price on condition. The leader confirms such a read itself ([other reads](quorum-reads.md) need only its voters), and says how many steps it has accepted. If this one is not among them, it will be dated after the read.
- **Streams** hold a step until its date, or a library would see a version that reads have yet to give.
- **Caps** are as before: a read above a cap is refused until the drop is in force.
- **The limit on steps** holds, since postponing only moves a publication away from those before it, and the next is drafted from the committed one.

Steps are now drafted 115 ms before their date, which leaves two beats for the commit. A price comes into force that long after its draft, where it took the commit's own 20 to 120 ms.

## Wrong guesses

- That a holder could tick by its own clock. One that is over 100 ms behind the log's leader would have every step postponed. Ticks now follow the foremost log, within `timing.Skew`.
- That a step could wait for the next entry. A quiet log writes one only every 100 to 125 ms, so about a third of one run's steps missed their date, and a moving price's watermark reached 1,010 ms. Waiting steps now get an entry at the next beat.
- That a postponed cell should go on moving at every tick. One late commit then left it a tick late for as long as it moved. To skip a tick each time was no better: under a slow log, 5.0 was reached at 0.27 a second. Now a tick is skipped only once a step has been on time again.
- That a flag in the body would do, with the time taken from the step's head. A step that a recovery logs again gets a new commit time there, and its publications changed their dates.
- That `as_of_ms` could be how far the feed has come. A holder gets its own steps from the leader sooner, so after a takeover that time was before the claim which the read rested on.
- That the holder's present is enough. After a suspension of 456 ms in seed 168, its last grant overruled a right clock, and it gave a price past its successor's date. Where the two times fall on either side of a date, the read now waits.
- That a date is sure to come. The slower of two voters stops a log's time, and the outgoing price was given for a second too long. It now also ends by Uptime, and by the commit time in the leader's confirmation.
- That the history needed no change. It took any committed publication under a claim's term to mean that the claim had gone on from the cell's price. In seed 82 an overruled surge so came back between the next publication's commit and its date.
- That right clocks make a right commit time. A leader that has stalled finds old readings of its voters' clocks, and in seed 57 committed a step 490 ms in the past. See [JUDGE-1](bugs/JUDGE-1-dated-ahead-by-a-wrong-clock.md).

## Not done

The history is now whole up to its watermark, so `at_ms` need not wait `lease.CommitWithin`. It still does, because a backlog from an earlier release has steps that are dated before their commits.
