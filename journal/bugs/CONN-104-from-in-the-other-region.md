# CONN-104: A restart in the other region applied --from again

**Found** by the check of the connectors on a real broker.

**How it showed.** 20 records were never read, with a lag of 0.

**Cause.** A group without offsets was taken for the topic's first reader.

**Fix.** A later group begins no further on than another group of the cluster has got, or than the first reader began.

**Cost.** Deleting a group no longer applies --from afresh.

**Test.** `TestMissingOffsetsAreNoFirstStart`.
