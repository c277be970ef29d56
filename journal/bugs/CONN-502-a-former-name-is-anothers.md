# CONN-502: Records of one millisecond took one name

**Found** by a check of the clients and connectors on real processes.

**How it showed.** 1 of 10 counted.

**Cause.** Version 4's name for each was this version's name for the first, and a batch under it was taken for version 4's.

**Fix.** A former name that this version also gives shows nothing.

**Cost.** Two more spellings of a respelt record.

**Test.** `TestRecordsOfOneMillisecondKeepTheirOwnNames`.
