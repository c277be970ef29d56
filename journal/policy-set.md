# What `policy set` may change

**The problem.** The first rule that matches a cell prices it, and takes nothing from later rules. `policy set` made an empty rule and put it first. A trial as a pricing team found two ways in which that raised a price unasked:
after `--max 2`, setting `--step` for an airport took it from 2.0 to 5.0; and a later rule for a city hid an earlier one for its airport.

| option | verdict |
|---|---|
| Rules inherit from later rules, in the nodes | It changes the prices of stored policies, and the regions would differ during an upgrade |
| Copy the covering rule, and insert the copy just before it | Mends both. But a rule that overlaps only in part, such as `--product pool` everywhere, stays first, so `--area airport --max 1.5` would leave pool rides at the airport above 1.5 |
| Put the copy before partial overlaps too | Then the overlap loses the other rule's `max`, which is the first bug again |
| **Copy the covering rule, and give each partial overlap an edited copy of its own rule** | Chosen. Each cell in the area keeps its other fields and takes the change, unless a narrower rule prices it |

A second `policy set` of the same area would take the overlap's rule for a narrower one, and leave it behind. Rules have no field that says who made them. So a rule counts as a mere overlap if it covers exactly what two other rules share, and has no value that is in neither.
A user's own rule of just that shape follows a later change too. That was judged better than a maximum that doesn't bind.

Narrower rules are never edited, even where they leave the field out. The command names them.

`TestPolicySetChangesOnlyItsOwnFieldAndCells` checks 600 random changes against a plain search of the rules, and the finding of hidden rules likewise.
