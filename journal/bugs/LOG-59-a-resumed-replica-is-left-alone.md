# LOG-59: A resumed replica that is left alone never rejoins

**Open.** Found by .ci/run at c03b0c0e, where seed 566 ends as stuck. It passed at 302a14a1. Which change altered its story was not traced.

**How it shows.** The west is resumed in a cut. Two of its nodes go back to old disks, and the third is abandoned and returns. That one keeps the resumed life's events and waits for its voters, which have gone on without it. Status names two histories, and the rebuild never ends.

**Cause.** Only a leader can hand events to the twin, and a lone replica elects none. It is of the kind of LOG-21 and JUDGE-18. [The design of a fix](../handing-over.md) is not built.

**Not taken.** The simulated operator settles two histories only after certain faults. Adding this one would widen the excuse `empty_one_history`.

**Shown by** `TestSeeds` in internal/harness/sim, which marks that one seed with that one symptom.
