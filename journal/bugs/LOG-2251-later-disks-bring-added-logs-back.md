# LOG-2251: Most of a region's later disks bring back logs that a restore took back

**Fixed.** Found on real processes, from a lead of [the third checks](../runs/third-checks-of-version-5.md).

**How it shows.** Two logs were added after the backup. After the restore two of the west's later disks returned, and both regions advised `region rebuild east`.
Once those nodes had their own disks again, the west counted 134 events and the east 108 (2 runs of 3). The rebuild then gave both 134, with 30 that the restore had taken out (P51).
Where the old logs had no leader, the rebuild emptied the sound east again and again. No run lost an event that was acknowledged after the restore.

**Cause.** No running log displaces the added ones, so they elect leaders, and copy themselves to the third node. The restored log 0 counts any log that asks.
The east places empty logs of those numbers, which take the old ones' word that the east has lost its data.

**Fix.** A log that was counted before log 0's last rebuild, and is not now, is one that a restore took back (`recovery/growth.go`).
It doesn't ask to be counted, takes no orders, and its twin doesn't believe it. Status names its nodes.

**Cost.** One more value of `pairing`. A count that log 0 has lost returns one round trip later.
`region take-back` can't empty such a log while it has a leader, so status then says to resend, and to move it away.

**Test.** `TestMostOfARegionsLaterDisksBringNoAddedLogBack` in internal/harness/sim.
