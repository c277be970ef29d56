# REC-58: Two tests changed with their fixes

A review of the tests' history found it. This is a later reading, apart from the changes.

- **`TestAFloodLeavesRoomForARoundOfCheckpoints` is weaker than before**, and the earlier workload is back beside it, as CI's marked test of [FLOOD-5](FLOOD-5-no-room-for-checkpoints.md). Together they are as strict. That bug is open.
- **LOG-30's test is not as strict.** After crashes, `TestOnlyAnOutageThatNoMachineSawPassExcusesAStepBack` asks for service again. After a reboot nothing does. [The proof](LOG-30-a-wrong-step-back-that-looks-like-a-correction.md) holds: two runs look the same to every node, and to serve in one is a wrong price in the other.
