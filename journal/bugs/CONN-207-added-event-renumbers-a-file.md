# CONN-207: Adding an event to a mapping renumbered a file

**Found** by a check of the clients and connectors on real processes.

**How it showed.** In a cut a file went to one region, an event was added, and it went to the other. 199 of 100 requests counted.

**Cause.** A seq is the record's place times the number of events. Only the comparison with stored batches guarded that.

**Fix.** A mapping with several events claims their number, and begins a file only once both regions have the claim, or on `--without-other-region`. A source for each event's name was rejected: an upgrade is a cut, in which it would rename what version 4 had stored in the other region.

**Cost.** That of [CONN-606](CONN-606-a-file-gains-an-identity-in-a-cut.md), whose rule has replaced this one.

**Test.** `TestAFileThatGainsAnEventInACutCountsOnce`.
