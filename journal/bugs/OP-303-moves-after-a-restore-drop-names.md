# OP-303: Moves after a restore make old disks lose their signals, products and a cut's policy

- **Found by** the check of the fixes to restores, on real processes. 263c8dce doesn't have it.
- **Showed as** a healthy cluster without the old disks' signals and product, or the policy that read them.
- **Cause.** A move is now a change of the catalog, and the guide's restore ends with two. So the cluster's catalog was later than the tail's, which was passed over.
- **Fix.** If a superseded tail has all the cluster's names and more, the catalog that takes them follows both in version and in time. Settings and moves stay the cluster's.
- **Cost.** None. If a change of settings or a move awaits the twin, the twin may have agreed to it, so the new catalog makes that change too.
- **Test.** `TestAReturningTailBringsItsNamesAfterLaterMoves` and `TestAReturningTailBringsItsNamesWhileAChangeAwaitsTheTwin`.
