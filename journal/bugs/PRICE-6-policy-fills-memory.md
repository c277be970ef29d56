# PRICE-6: Reading or writing the policy filled a node's memory

**How it showed.** A policy of 1 MB could hold 340,000 empty rules, and each such added 120 MB to the nodes of both regions. And 300 slow readers of the earlier policies grew a node by 837 MB.

**Cause.** Nothing limited the number of rules, and the register kept its last 64 changes, parsed, whatever their size. The readers' answers were not charged, which is [SEC-8](SEC-8-unread-answers-fill-memory.md).

**Fix.** A new policy may have 10,000 rules, and the changes that are kept may take 2 MiB besides the last.
The earlier policies, and those changes, may also have only 60,000 rules: an empty one takes 2 bytes encoded and 200 parsed, so 1 MiB of them was 100.
The policy that passes that number comes with a record, `Horizon.first_policy`, which forgets the earliest. A new rule for merging would have given two releases different digests for one log.
Keeping them encoded would only have moved the 100 MiB to each call that lists them.

**Cost.** A policy with more rules is `invalid`; one that is already stored is still priced by. A copy that is over 2 MiB of changes behind is sent the whole register.
Fewer policies are listed if most of their rules have no areas. The limit on earlier policies acts from cluster version 3.

What these limits drop now moves to [the archive](../policy-archive.md).

**Tests.** `TestAPolicyThatCostsTooMuchIsRefusedButStillPricedBy`, `TestStepsKeepFewLargePoliciesAlive`, `TestPoliciesOfEmptyRulesTakeLittleMemory` and `TestPoliciesWithTooManyRulesAreForgottenByEveryCopy` in internal/policy/register.
