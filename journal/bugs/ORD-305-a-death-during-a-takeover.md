# ORD-305: A node that dies a second into a takeover leaves it half done

- **Found by** the check of the fixes to orders, on real processes.
- **Showed as** 18 of 24 cells taken by a command that failed.
- **Cause.** A log said that it was ready, and then waited 1.25 s for the clock. In that time it could find a voter silent, and refuse.
- **Fix.** That wait comes first, and a voter that has recorded the order may fall silent. A leader that is lost between two rounds is [ORD-405](ORD-405-a-takeover-is-left-half-done.md).
- **Also.** The earlier takeover made `TestTwoTakeoversAreInOrderWhateverTheClocksRead` fail: the leader handed over 50 ms after it, and its successor stayed muted though the order was done. An order that opens a log is now done only a quarter of a second of entries later.
- **Cost.** An order that opens a log takes a quarter of a second longer.
- **Test.** `TestAVoterThatDiesDuringATakeoverLeavesNoLogOut`.
