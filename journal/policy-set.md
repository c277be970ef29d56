# What `policy set` may change

**The problem.** The first rule that matches a cell prices it, and takes nothing from later rules. `policy set` made an empty rule and put it first. A trial as a pricing team found two ways in which that raised a price unasked:
after `--max 2`, setting `--step` for an airport took it from 2.0 to 5.0; and a later rule for a city hid an earlier one for its airport.

| option | verdict |
|---|---|
| Rules inherit from later rules, in the nodes | It changes the prices of stored policies, and the regions would differ during an upgrade |
| Copy the covering rule, and insert the copy just before it | Mends both. But a rule that overlaps only in part, such as `--product pool` everywhere, stays first, so `--area airport --max 1.5` would leave pool rides at the airport above 1.5 |
| Put the copy before partial overlaps too | Then the overlap loses the other rule's `max`, which is the first bug again |
| **Copy the covering rule, and give each partial overlap an edited copy of its own rule** | Chosen. Each cell in the area keeps its other fields and takes the change, unless a narrower rule prices it |

From then on the overlap's rule is a narrower rule like any other. The first version guessed, from a rule's shape and values, that `policy set` had made it, and let it follow later changes.
The outside check loosened a user's own rule that way in four commands, so the guess was deleted.

Narrower rules are never edited, even where they leave the field out. The command names them.

`TestPolicySetChangesOnlyItsOwnFieldAndCells` checks 600 random changes against a plain search of the rules, and the finding of hidden rules likewise.
