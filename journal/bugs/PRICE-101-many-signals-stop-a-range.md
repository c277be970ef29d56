# PRICE-101: A target that reads many signals stops a range

**How it showed.** A test of policies on real nodes gave a cell a target with nine signal variables. Its whole range was refused for good, and status was healthy.

**Cause.** The publisher wrote receipts of any length, and every replica refused one of over 240 bytes, since a board kept lengths in one byte. So a committed step was passed over.

**Fix.** A board keeps lengths as varints, and the limit is gone: a target's own limits bound a receipt at about 2 KB. The publisher also parses each step before it proposes it. See [REV-120](REV-120-writers-store-what-readers-refuse.md).
A stopped range prices again once its nodes run this release.

**Cost.** One more parse of each step, at its holder.

**Tests.** `TestTheLongestTargetsReceiptSurvivesTheLogAndCheckpoints` in internal/pricing/publisher.

## The step that version 4 passed over

**How it showed.** After an upgrade from version 4, the east listed two publications and the west one, in two runs of five. A replica whose checkpoint was past the unread step had lost it, while one that replayed the log applied it.

**Fix.** No read was given that step, so the right history is the one without it. A node that is upgraded straight from version 4 or earlier gets the file `skipped-version-5`, and goes on passing over such steps.
Version 5 wrote the same bytes and did apply them, which is why the file is needed. From version 6 a step with a long receipt says so in `long_receipts`, and is always applied.

| not chosen, and not built | why |
|---|---|
| Declare a gap over the step | Only a replica that replays the step knows of it, and that is not the one that lacks it. It also can't tell the step from one of version 5 |
| Refuse to upgrade a log that holds such a step | The operator would have to run the stopped range until the log had been trimmed |
| Blank the step in the log at the upgrade | No migration rewrites a log |

**Cost.** An empty file, a field, and a look at the lengths of a step's receipts when it is encoded.

**What it doesn't cover.** These were reasoned, and not run.

- Histories that came to differ in an upgrade to version 5 stay so, until `--price-history` has passed.
- A node that joins on an empty disk has no such file, so it applies the step if it replays from a checkpoint of version 4 that is before it.
- A stream that is open when such a step first crosses the link may give it.
- If one region skips version 5 while the other publishes long receipts under it, the first passes over those. So both regions must be upgraded from the same version.

**Tests.** `TestAStepThatVersion4PassedOverIsNeverApplied` in internal/pricing/publisher, and `TestOnlyADirectoryThatSkippedVersion5IsMarked` in internal/migrate.

On real processes, with a build of 263c8dce as the earlier release, 9e3ba8e0 showed the difference in two runs of two, and the fix in none of two. A third run of each could not found its cluster on an overloaded machine.
An earlier pair, which killed the east 2 s sooner, showed it with neither.
