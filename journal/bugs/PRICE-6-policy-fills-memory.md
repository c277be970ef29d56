# PRICE-6: Reading or writing the policy filled a node's memory

**Open.** The memory is bounded now, but the bound is far above the limits in bytes.

**How it showed.** A policy of 1 MB could hold 340,000 empty rules, and each such added 120 MB to the nodes of both regions. And 300 slow readers of the earlier policies grew a node by 837 MB.

**Cause.** Nothing limited the number of rules, and the register kept its last 64 changes, parsed, whatever their size. The readers' answers were not charged, which is [SEC-8](SEC-8-unread-answers-fill-memory.md).

**Fix.** A new policy may have 10,000 rules, and the changes that are kept may take 2 MiB besides the last.

**What is left.** The 1 MiB of earlier policies counts encoded bytes, so policies of empty rules can still leave about half a million parsed rules in each copy of the register.
That is about 100 MiB, which no client is charged for: `TestPoliciesOfEmptyRulesTakeLittleMemory`.

**To try.** Keep earlier policies encoded, and parse one when it is asked for. Nothing has been tried yet.

**Cost.** A policy with more rules is `invalid`; one that is already stored is still priced by. A copy that is over 2 MiB of changes behind is sent the whole register.

**Tests.** `TestAPolicyThatCostsTooMuchIsRefusedButStillPricedBy` and `TestStepsKeepFewLargePoliciesAlive` in internal/settings/register.
