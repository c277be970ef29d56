# STATE-1701: A range that saved a dormant life needs a rebuild once that life is undone

**Open.** Found with the fix of [STATE-35](STATE-35-a-dormant-life-spoils-checkpoints.md), of which it is the rest.

**How it shows.** An override goes on from a replica that is behind, and a second one from those that had everything. Status then asks for a rebuild. With memory to spare it doesn't. No answer is wrong.

**Cause.** A node that is short of memory saves its ranges even in a dormant life, so they have no checkpoint to go back to. So does any node after `region resume`.

**Tried.** Nothing since the options in STATE-35's file.

**Test.** `TestADormantLifeThatIsUndoneNeedsNoRebuild` in internal/harness/sim is marked for the want of memory. The resume has no test.
