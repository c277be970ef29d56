# PRICE-6: Reading or writing the policy fills a node's memory

**Open.** Found at 03d6772.

**How it shows.** 300 slow readers of the earlier policies grew a node by 837 MB. And a policy of 1 MB can hold 340,000 empty rules: each such added 120 MB to the nodes of both regions.

**Cause.** Those reads take no permit, and their answers are not charged, as in SEC-8. Nothing limits the number of rules, and the register keeps the last 64 policies, parsed, whatever their size.

**Fixed so far.** The answers are charged: see [SEC-8](SEC-8-unread-answers-fill-memory.md).

**To try.** Limit the rules of a policy, and the bytes of those that are kept.

**Shown by** `TestAPolicyOfVeryManyRulesIsRefused` in internal/settings/register.
