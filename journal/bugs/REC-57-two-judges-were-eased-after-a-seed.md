# REC-57: Two judges were eased after a seed failed

A review of the tests' history found it. This is a later reading of the journal's accounts, apart from the changes. Neither was put back.

- **The storm spares a later disk that has won** ([JUDGE-8](JUDGE-8-a-later-disk-wins-and-is-lost.md)). Accepted. To lose it is to have three bad disks of three and no twin, which promise 1 leaves out. No judge of answers changed, and a script wipes that disk at the first moment allowed.
- **A successor under a lower epoch** ([seed 7200265](../replaced-tests.md#a-successor-under-a-lower-epoch)). Accepted. It applies only if the successor is dated after the read's `as_of_ms`, so the read gave the price in force.
