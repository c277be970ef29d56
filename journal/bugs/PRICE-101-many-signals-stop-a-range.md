# PRICE-101: A target that reads many signals stops a range

**How it showed.** A test of policies on real nodes gave a cell a target with nine signal variables. Its whole range was refused for good, and status was healthy.

**Cause.** The publisher wrote receipts of any length, and every replica refused one of over 240 bytes, since a board kept lengths in one byte. So a committed step was passed over.

**Fix.** A board keeps lengths as varints, and the limit is gone: a target's own limits bound a receipt at about 2 KB. The publisher also parses each step before it proposes it. See [REV-120](REV-120-writers-store-what-readers-refuse.md).
A stopped range prices again once its nodes run this release. But a replica whose checkpoint is past such a step has lost it, while one that replays the log has it. So the histories can differ by that step, which no read was ever given. That is not mended.

**Cost.** One more parse of each step, at its holder.

**Tests.** `TestTheLongestTargetsReceiptSurvivesTheLogAndCheckpoints` in internal/pricing/publisher.

**What is left has a script** in test/openbugs/upgrades. In two runs of five the east listed two publications, and the west one. Its control held, in one run.
