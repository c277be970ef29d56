# LOG-44: Accepted copies could count twice, and no read said so

**How it showed.** Every copy of a range had counted entries that a log then lost, so the range refused. `region abandon --lost-entries` accepted the copies. Resends of those events counted twice, in answers that looked like any other.
Only the operator was told, and the flag's help omitted that use.

**Cause.** Identities are kept by the log, and were lost with its entries. A range holds counts and no identities, so nothing is left that could tell a resend from a new event.

**Fix.** The log that accepts a range declares a gap with `may_count_twice`, no later than the verdict that lets the range answer. Gaps already cross the link ahead of the watermark, and outlast rebuilds. Reads list that one for good, as the totals keep the error.
That log doesn't know the other logs' gaps, so its own is 1 ms long, and `gaps.Union` marks all that came before.

| instead | why not |
|---|---|
| A right count | It takes the identity of every event in every checkpoint |
| Refuse resends from then on | Those that came before the command have been counted |
| Never accept such copies | Without a backup those cells would have no counts or prices again |
| Mark the reads `partial` | That means stale, and clients ask the other region. It would never end |
| One gap from the start of time | Senders would resend everything, and the judges would excuse any loss |

**Cost.** A field in a gap, and one gap that reads list for good.

**Tests.** `TestAcceptedCopiesGiveNoCountWithoutSayingThatResendsMayCountTwice` in internal/harness/sim, `TestAGapWhoseResendsMayCountTwiceIsListedForGood` in internal/state/replica, and one in internal/event/gaps.
