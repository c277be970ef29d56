# REC-52: One dead node excused any pause in `chaos`

A review of the judges' excuses found it. `pause_in_fault` and `stale_in_fault` covered a whole round, where promise 12 allows 5 s.

**Fix.** If a round has one fault of one node (`kill`, `freeze`, `power_loss`, `long_outage`, `slow_disk` or `hung_disk`), `spread` holds every other node to whole answers from 5 s after it begins and ends. A lone `thin_link` is held to what a cut is.

At first that held only in runs of 10 minutes or more, since the nemesis waited out both spans of 5 s, and CI's runs would have had fewer rounds.
The record now says when each span ends (`spared_from`). So a short run keeps its timing, and is judged for as long as the fault or the recovery outlasts the 5 s.

**What is left.** `inputs_in_fault` is as wide as it was, and streams are not timed in these rounds. [The runs](../varied-use.md#the-runs) have the results.

**Cost.** None to the product: only its tests changed.

**Test.** The cases of `spread` in `TestEachCheckCanFail`.
