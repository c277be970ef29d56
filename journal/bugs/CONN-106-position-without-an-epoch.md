# CONN-106: A truncation went unseen where the position had no epoch

**Found** by the check of the connectors on a real broker.

**How it showed.** Of 25 records written after a broker's crash, 5 counted.

**Cause.** Offsets from --from or from a tool have no leader epoch.

**Fix.** A connector gives such a position the partition's current epoch as it takes it. A truncation between an operator's reset and the next start still can't be seen.

**Cost.** Two more calls to the brokers at each assignment.

**Test.** `TestMissingOffsetsAreNoFirstStart`.
