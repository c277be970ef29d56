# What an area's read may leave out

## The problem

[A check against the promises](runs/promises-sixth.md) had 112 cases of `area_lacks` while west's clocks were 1.5 s slow. At least one was of an east cell, and the record was lost.
There were two things to find: the rule was wrong under wrong clocks, and the product was wrong, in another way, under right ones.

## The rule

It took a publication's date for the true time. A region whose clocks are 1.5 s slow dates a rise that long before any read gives it, so an area rightly leaves the cell out meanwhile.
These runs were at d9350b4e, with the record kept. Each slowed west's clocks five times, and moved east's zones to west and back.

| run | omissions | flagged, at home in west | flagged, at home in east | most time since the rise's date |
|---|---|---|---|---|
| moved back at once | 4,361 | 138 | 0 | 1,483 ms |
| the same | 4,198 | 197 | 0 | 1,321 ms |
| left in west for 2 s | 6,104 | 343 | 49 | 1,494 ms |

**All 727 followed a rise that west had dated, by less than its clocks' error.** The 49 east cells had been moved there. That is the likely story of the lost case; the fault below is the other possible one.

`area_lacks` now allows a date the offset that the scenario had given a clock of its region, and is as before when there is none. `area_partial` allows a slow node's offset likewise.
A new rule, `area_order`, needs no clock: some publication from the latest that a read had given before the area's read, to the earliest that one gave after it, must be at or below the limit.
Neither flags any of the third run. With a planted bug in the index of surges, they flag 1,096 and 1,045.

## The product

A step is committed before its date, so the board is ahead of the prices in force. A holder keeps what its own steps replace, and a survey went by that.
It keeps nothing for a predecessor's last step, or for a claim. A read of such a cell waits for the date. A survey waited too if the new price was above its limit, but **left the cell out at once if the price had fallen**.

No read could give the older price afterwards, so the order of reads held. But the history has that price in force during the area's read, against P70. A snapshot had the same gap: it waited for the dates of the surges that it listed, and not for the ends of those that it left out.
The simulator compared a survey only with a read that was answered, and `chaos` allows a date a second, so neither saw it.

A survey now reads such cells by themselves, as any unsettled cell. Finding them takes one pass over the board for each term or claim, and only if an area is read. A snapshot waits for the range's latest fall to 1.0.

| | before | after |
|---|---|---|
| Right clocks, caps, and zones moved to and fro for 70 s: `area_lacks` | 7 of 28,134. The five that were timed were 10 or 45 ms early, at a new owner's first step | 0 of 20,107 |
| Seeds 1 to 20, with a trial check that a survey waits wherever a read does | 6 fail | none |

That check asks for more than P70, since it also counts a cell that is below the limit on both sides of the date, and was not kept. `TestAnAreaLeavesNoCellOutBeforeTheDateOfItsFall` is.

With the fix, `moves_past_faults+areas+plain_windows` broke no rule on areas. **It broke P36 again**: no ack in west for 5.8 s, where the earlier run had 5.5 s, as west-1 and west-2 were parted just after west-3's disk had been slow.
Three clusters shared four cores. A sync that has begun keeps its delay of 3 s, and the logs then have no majority without it. The rest was not traced.

## The Python client's `read_area`

A moved zone's cells all get a new epoch. If a mirror or another thread saw that first, `read_area` read each cell again by itself, and each request had a timeout of its own.
Against stand-ins for the nodes, 12,000 cells took 12,002 requests. They are now read 1,000 at a time, and all the requests of a read share one timeout. `many_surges` holds.
The Go client already read them in batches, under the caller's context.

## `price_inputs` under load

`chaos` once had five of these, and no record. Reading the rule and the publisher found no wrong count, and one way for lateness to get that name.
In calm the rule requires every event acknowledged 2 s before the date. A slow log may postpone a surge's date to a second after its draft, and another step's to about two, and a starved holder's watermark may be a second old at the draft.
Such a price is partial when first given. Once it has been found still right it has a fresh watermark and its old inputs, which the rule then blames. That breaks promise 4, so the rule was left as it is. Whether the five were these is not known. [A sixth, with a record, was](bugs/JUDGE-10-late-inputs-called-wrong.md), and the rule now tells the two apart.
