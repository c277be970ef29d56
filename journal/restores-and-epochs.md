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

The band also gains four a second, so a stride is paid for in 8 s and not 32. It now fills in 2043, like the lower one, and not in 2094. From then on a second restore needs `--after`.
A restore's rebuild takes 30 s, which pays for the first 120 terms. On real processes, four restarts of both regions straight after one took 37 s to be healthy, against 25 s before. A cluster that was never restored never waits.

A term from `--after` may be years ahead, and must not stop prices. Exempting any large lead would not do: prices would stop on the day that the lead became small.
So a log records that its terms are *unpaced*, tells its twin, and clears that once the clock has caught up. Until then a restore needs `--after` again, as it always did.

## What is left

| case | what no disk knows |
|---|---|
| [REC-13](bugs/REC-13-a-restore-under-earlier-clocks.md): a restore under earlier clocks | The first restore's terms |
| REC-13: a takeover by `--after` that is lost with its disks | That takeover's term |
| [ROW-6](bugs/ROW-6-takeovers-with-wrong-clocks.md): old disks that are resumed, that return under wrong clocks, or that return in a restored cluster | The terms and commit times since the copy |

Admissions could take their lower bound from the restores' band. That would mend the restored cluster, but one restart under clocks that are ahead would again [spoil the next restore](terms.md#a-band-for-restores).
Each of these runs looks from the inside like a harmless one, so the fix must be a store outside both regions. None of this is built:

- **The store** is a file at the witness: the cluster's name, and for each founding log a bound on zone terms, range terms and commit times. It goes by the name, since a restore changes the incarnations. It is synced before the witness answers.
- **The protocol.** `Ask` gains the bounds that a log wants, some strides and an hour ahead, and `Answer` those that are stored. A log commits the answer in its `Counters`, and `EpochWait` mutes a grant beyond it, so that a lost witness stops nothing for a while.
- **A life that no running twin vouches for** first reads the bounds, and opens above them. A resume can't raise a zone's term, [or it would pass a takeover](terms.md#what-no-rule-can-do), so it is refused if the bounds are later than those on its disks.
- **With no witness,** status prints the bounds as one token, which `--after` takes for every log. The orders would need it or the word that it is lost, so only that word could take an epoch back.

The new fields are optional, and earlier logs would read as having no bounds. The witness's messages would need a new version of the protocol.
