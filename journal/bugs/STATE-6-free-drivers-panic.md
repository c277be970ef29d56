# STATE-6: A node panicked when free drivers were watched again within a second

**How it showed.** `makeslice: len out of range`, on a holder whose rule reads `free_drivers`. Its watch had stopped and started again, for a new term or policy, and in between someone had read the next second's window.

**Cause.** `fleet.noteChanges` took each census to be at least as long as the last one that it had reported. One that a reader had had taken ahead of its second could be shorter.

**Fix.** A slot that a census lacks has no free driver, there as in `fleet.free`. To drop the censuses when a watch starts would not do: the next second's can still be taken before this one's.

**Cost.** None.

**Test.** `TestFreeDriversAreReportedThoughTheNextSecondWasReadFirst`.
