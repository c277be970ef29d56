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
A cluster that was never restored never waits.

A term from `--after` may be years ahead, and must not stop prices. Exempting any large lead would not do: prices would stop on the day that the lead became small.
So a log records that its terms are *unpaced*, tells its twin, and clears that once the clock has caught up. Until then a restore needs `--after` again, as it always did.

## Old disks in a restored cluster

Its admissions and takeovers went by counters alone, since the clock's terms lie in the lower band. Now, where no log has run throughout, they take the restores' bound. No price is given above that bound, so old disks pass every epoch, however quick the restarts were.

That alone would let one restart under clocks that are ahead [spoil the next restore](terms.md#a-band-for-restores). So a leap that no sender has confirmed pays for no term. The restore's own leap does, or an idle cluster would never be healthy after one.

The cost is in prices after a restart of both regions. At first a log that proposed after hearing the other strode over that floor: on loopback, an idle cluster that had been down for 90 s priced 36 s after its start.
Now it asks for what it could have asked for at the same moment as its twin, which was always a possible run.

Two waits were left on purpose.

| wait | the way out, and why not |
|---|---|
| Across machines, an idle cluster waits for its first event, or for as long as it was down | Trusting a kernel that calls its clock synchronised. A time service that is ahead would then spoil the next restore, which it could not at 263c8dce. |
| Restarts of both regions less than 32 s apart add up: 20 in 90 s cost 9 minutes | Smaller strides over terms that are ahead of the clock, as those were never priced. Under slow clocks they may have been. |

A region that restarts alone [waits for the clock itself](bugs/ORD-603-one-regions-restart-stops-the-others-prices.md).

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
| [ROW-6](bugs/ROW-6-takeovers-with-wrong-clocks.md): a cluster that was never restored, put back just after quick restarts | [Pacing the lower band too](patches/pace-every-cluster.patch) mends it. But seven of 69 related simulator tests then fail. Prices return up to 13 s too late after an outage of both regions, and a takeover under wrong clocks gives none. |
