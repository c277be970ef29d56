# LOG-704: After both regions lose entries, ranges refuse, or count events twice

**Not fixed.** Found by a test of the fix for [REC-6](REC-6-a-rebuild-drops-the-twins-events.md) on real processes.

**How it shows.** The east's log 0 and the west's log 1 go back to copies. After both rebuilds, 5 or 6 of 16 ranges refuse. Status then asks for `abandon --lost-entries`, after which 16 and 22 of 80 events counted twice, in reads that say `may_count_twice`.
Before that fix, one run had 9 count twice and 10 lost. So the fix was kept.

**Likely cause.** Every copy of those ranges has counted lost entries, and the logs commit the same events again. It was not traced.

**Test.** Its script in test/openbugs.

**A lead.** In one run with trimmed logs, both regions still refused every read five minutes later, and `region rebuild east` failed as "not paired". It had no control.
