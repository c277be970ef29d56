# LOG-59: A resumed replica that is left alone never rejoins

**Fixed.** Found by .ci/run at c03b0c0e, where seed 566 ends as stuck. It passed at 302a14a1. Which change altered its story was not traced.

**How it shows.** The west is resumed in a cut. Two of its nodes go back to old disks, and the third is abandoned and returns. That one keeps the resumed life's events and waits for its voters, which have gone on without it. Status names two histories, and the rebuild never ends.

**Cause.** Only a leader could hand events to the twin, and a lone replica elects none. [Handing over](../handing-over.md) mended that beside a log that is admitted.
A refused log takes no files, and its rebuild needs three disks, so each still waited for the other.

**Fix.** A replica joins a refused override once most of its own voters have, if its files hold all that the twin may lack. It sets those aside.

**Not taken.** The simulated operator settles two histories only after certain faults. Adding this one would widen the excuse `empty_one_history`.

**Cost.** The files' events count only after the rebuild, and lie in its gap until then. If the other voters get their own disks back first, they must abandon this node to elect a leader.

**Test.** `TestTheOnlyReplicaThatRemembersAResumeRejoinsAndLosesNothing` in internal/log/shard. Its case `refused` fails without the fix. Seed 566 is no longer marked.
