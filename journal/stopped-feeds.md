# Noticing a feed that has stopped

A review of the product stopped the drivers' feed of a city while its riders went on. The price rose to 3.2 in 15 minutes, and status said healthy. No metric told one kind of event from another.

## Where to count

Only the last option was built. The others were dropped on paper.

| option | for | against |
|---|---|---|
| At the gateway | Events are unpacked there already, and each is counted once | It can't tell which kinds were duplicates. A feed that fails over to the other region looks stopped, and drivers sent to the west with riders sent to the east are never compared |
| In the ranges | They hold what prices go by | A range that moves loses its history, and one range's rate is too low to judge |
| At the planner, from each second's reports | It keeps state, so the reports stay small | A new planner forgets that a feed has stopped, and the alarm ends by itself |
| **In every replica of each log** | Both regions' events, without duplicates, dated by commit time, so a replay or a backlog lands at its own time. Any replica's history will do | Each block's tags are read six times |

The alert reads a gauge that is set from status. A second rule in PromQL would have had to know of late events, cuts and failovers too, and could disagree with status.

## The rule

A kind has fallen if every 30 s since some moment has had a third of its usual or less, and 20 events fewer, after allowing for any fall in another kind that goes on. The usual rate is that before the moment, so the finding needs no state and lasts as long as the history: two hours.

| false alarm | what prevents it |
|---|---|
| A file, or a model's output each minute | The usual rate is a median of 10 s slices, and the last three must all have events |
| A backfill | Spans over a minute old are left out of the history |
| The end of a concert | The usual rate is at most the median of 30 minutes |
| One sender catches up after an outage before the others | The other kind needs events in each of the last three slices |
| A feed moves to the other region | A fall in one region is excused if the other rose by a third of it |

The first version failed five of the fourteen quiet scenarios in `judge_test.go`. Two faults were real. History beyond 4 minutes is kept by the minute, so a burst of 40 s came to look like two steady minutes, and raised an alarm four minutes after it had ended; the median there now covers 6 minutes. And two batches 20 s apart passed for a steady feed.
The other cases can't be told from a stopped feed, and their scenarios were changed: a batch of 15 s or more in a cluster's first half minute of traffic, and a file of drivers that lasts only 100 s and is followed at once by one of riders. Expect both to raise the alarm.

On six real processes, with 96 drivers' and 19 riders' events a second, both regions named the stop after 21 s, still did after 5 minutes, and were healthy 11 s after the feed's return. An upgrade from 9e3ba8e0, a cut of 40 s, a crash of a whole region, a file of 300,000 events and the end of all feeds raised nothing.

## The cost

Without signals, the tags are counted with three population counts a word: 0.2 ns an event in a block of 5,000, and 2.2 ns with signals. The guess was that this would vanish. It doesn't quite, because each span costs some cache misses to find its tag column.

| 200,000 events a second, six nodes on three shared cores | share of the nodes' CPU, by profile |
|---|---|
| 200 sources, so about 50 events a span | 1.4% and 0.9% in two runs |
| 20 sources, so spans as large as at the full load | 0.5% |
| 60,000 a second from tiny sources, a fifth of them signals | 0.8% |

Not tried: the leader could count while it builds an entry, when the blocks are in its cache, and store the counts in the entry. That should remove two thirds or more, for a new stored field.
Judging takes under 2 ms for each status with full histories and a feed that has been stopped for an hour.

## What it doesn't see

One city's or one product's feed among many, unless that is two thirds of its kind; the alert on surging cells is for those. A feed that is always over a minute late, or comes in batches over 10 s apart. A stop from before a whole region's restart.
