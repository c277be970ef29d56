# ROW-31: an add held a multiplier for 2.6 s, and one waited 2.45 s with no fault

Not found in the present code. Neither [was traced](../runs/faults.md#open-faults). The suspects were d1aeeb9 and 16a0b70, which had a new holder give its lease back, and the needless handovers that 8e850c3 ended.
Prices have since moved into the log, and a new holder goes on from there.

**Test.** `TestAddingNodesHoldsUpNoPrice`, in the simulator, adds two nodes while a price of each range moves at every tick. None may be partial, or missing for a second. It passes with no change to the nodes.
It can't be run on the code of that time, so it shows how an add goes now, and not what the cause was.

On real processes `chaos` and the outside check would report a recurrence as `stale` or `fresh`. The wait with no fault was on eight loaded machines, which have not been used since.
