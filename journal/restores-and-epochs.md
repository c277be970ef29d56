# Epochs after several restores

## The problem

Two restores can start from the same backup, so the second knows only the time. Its terms gained one a second, while a restart of both regions adds 32 or 64 in about 6 s ([OP-103](bugs/OP-103-a-second-restore-takes-epochs-back.md)).

## The options

Only the last was built.

| way | why not, or why |
|---|---|
| A margin at each restore | The first restore has it too. |
| A faster band alone | A term has 32 bits. Eleven a second, the rate of quick restarts, would fill them in nine years, and would still be a hope. |
| A required `--after` | After a real disaster nobody has the number. |
| Each raise waits for the clock | Admissions, both takeovers, handovers and rebuilds would each need the wait, and a dormant log refuses events too. |
| **A grant is muted while its zones' terms are ahead** | Chosen. It is one rule in one place, and holds up only prices. |

A first version also had the band gain four a second, so that a stride was paid for in 8 s and not 32. That put it ahead of version 4's restores ([OP-301](bugs/OP-301-going-back-lowers-epochs.md)), and was undone.

A term from `--after` may be years ahead, and must not stop prices. Exempting any large lead would not do: prices would stop on the day that the lead became small.
So a log records that its terms are *unpaced*, tells its twin, and clears that once the clock has caught up. Until then a restore needs `--after` again, as it always did.

## Old disks in a restored cluster

Its admissions and takeovers went by counters alone, since the clock's terms lie in the lower band. Now, where no log has run throughout, they take the restores' bound. No price is given above that bound, so old disks pass every epoch, however quick the restarts were.

That alone would let one restart under clocks that are ahead [spoil the next restore](terms.md#a-band-for-restores). So a leap that no sender has confirmed pays for no term. The restore's own leap does, or an idle cluster would never be healthy after one.

The cost is in prices after a restart of both regions. At first a log that proposed after hearing the other strode over that floor: on loopback, an idle cluster that had been down for 90 s priced 36 s after its start.
Now it asks for what it could have asked for at the same moment as its twin, which was always a possible run.

Across machines, an idle cluster [still waits for its first event](bugs/ORD-1301-a-restored-cluster-waits-for-prices.md).
A region that restarts alone [waits for the clock itself](bugs/ORD-603-one-regions-restart-stops-the-others-prices.md).

## Every cluster is paced

Restarts of both regions less than 32 s apart used to add up. Twenty in 90 s cost a restored cluster 9 minutes without prices, and in any other they left epochs that old disks didn't pass.

| way | outcome |
|---|---|
| Pace the lower band too, with the strides as they were | Seven of 69 related simulator tests failed. Prices returned up to 13 s too late, and a takeover under wrong clocks gave none. |
| Raise the terms by 16 for each second of downtime, and never wait | Not built. An old copy then gets higher terms than a newer one that is put back after it. |
| Drop the stride in the lower band, without pacing | Not built. Old disks would no longer pass a takeover that came within 17 s of a restart. |
| **Pace both bands, and drop the stride where no log has run throughout** | Chosen. |

The stride clears terms that only lost entries hold. Under the rule the clock has passed every such term that was priced, and old disks have always needed a right clock.
So the floor is the clock's term, or one above all that either log knows. The full stride stays after an unclean election, and where terms are unpaced or over 64 s ahead, as under slow clocks.
A takeover after an outage ends at the clock's term in both bands.

The bound is one term later than it was, since an election and the order's own wait take over 2 s. Without that, half of all takeovers after an outage waited a second for their term's parity, and one test of 412 failed.

The cost falls in the minute after a restart of both regions, when the clock has paid for nothing more. A takeover waits up to 17 s, a rebuild 35 s, and a lone restart that raises the zones 43 s, or 52 if the witness has moved them.
The order waits, and the prices go on. Only a witness's takeover or a move doesn't wait, and so can mute the log for the rest of its 9 terms, or 2.
A cluster whose regions have never both been down has small terms, and never waits.

On real processes, on a crowded machine, each of three power cuts of both regions in a row took 5 to 7 s until healthy. Just after the third, a takeover took 16 s, a rebuild 49 s, and a lone restart with a witness 61 s.
`chaos --faults blackout,region_loss,takeover,abandon` with seed 1303 failed once as `stuck`, in its first round and so before any pacing, while the machine stalled and logs kept losing their leaders. A second run passed five rounds.
With a witness, seed 1302 had one watermark of 2.3 s in calm, also before its blackout. Neither failure was traced further.

### Which waits are needed

After a restart of both regions the terms stand at the clock, since the disks may be old. A price under a higher term would lie above the next start of those disks. So a stride takes its length in seconds, and only a shorter stride waits less.

| wait | outcome |
|---|---|
| For the floors of earlier lone restarts, 32 s each | [Removed](bugs/ORD-1801-lone-restarts-outrun-the-clock.md) where no zone follows the floor. |
| A takeover, 17 s | Kept. It must beat the terms in the twin's table, priced or not, and stored entries replay with that stride. |
| A rebuild, 35 s | Kept. It cures a region that ran ahead, whose terms no right clock has passed. |
| A lone restart with a witness: 32 s for the stride, after up to 12 for the witness's takeover | Kept. A stride of 13 would save 19 s, but then only a right clock clears a forced takeover in lost entries. Not built. |
| The same: 11 s of room | Kept. Order doesn't need it, but the witness's next takeover would [stop the survivor's prices](bugs/ORD-603-one-regions-restart-stops-the-others-prices.md), and miss its 10 s. |

In that minute a region with a witness therefore misses the 15 s in which it should be back. Without pacing, epochs went back for good under right clocks, which is worse.

## The operator's clock

Two restores from one backup, or two resumes of one copy, differ only in something outside the disks.

| outside store | why not, or why |
|---|---|
| A file at the witness, with bounds on terms and times | Most clusters have no witness. |
| A file on each machine, outside the data directory | A restore may be on new machines, and a container has no such place. |
| A token from status, required by each order | After a disaster nobody has it, so everyone would give the word that it is lost. |
| Senders' times | Old disks may open with no sender, and a late one looks like a clock that is ahead. |
| **The clock of the machine that gives the order** | Chosen. It is always there, and the operator need do nothing. |

A dormant log opens by an order only once its time has reached the giver's, and refuses if it is over 2 s behind. A restore also refuses if it is over 2 s ahead. `--latest-disks` waives the check, since present disks need no clock.

## What is left

| case | why |
|---|---|
| The operator's clock shares the nodes' error, as on a node itself, or a plain call gives no `now_ms` | Every input is then that of a harmless run at the earlier time. `--after` still orders restores. |
| A resume of old disks, in a cut, after zone terms have risen | [No rule can do it](terms.md#what-no-rule-can-do). |
| A takeover by `--after` that is lost with its disks | No disk that is left has heard of the term. |
| Terms that are over 64 s ahead of the clock in a cluster that was never restored | Only wrong clocks, `--after` or an earlier release put them there. They are unpaced, and go by full strides until the clock has caught up. |
