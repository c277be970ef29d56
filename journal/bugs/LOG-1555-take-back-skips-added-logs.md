# LOG-1555: `region take-back` skips logs that were added after the backup

**Fixed.** Found by a test of `region take-back` on real processes.

**How it showed.** A cluster grew from two logs to four after its backup. After the restore one later disk returned. The command exited with 0, 14 of 40 events counted, and status said to move log/2 and log/3 away.

**Cause.** The command looked only at files that were already set aside. No running log displaces such a replica, so it never set its own aside. Nor did the command wait for the answer of a log that was being added.

**Fix.** The command waits for every log of the plan, and for as long as a replica that may have events has no admitted leader.
On the order, a leaderless replica of a log that neither region counts sets its files aside and starts empty. The log is then added again, and takes them. All 40 now count.
Sending them to the founding logs was ruled out, as a resend would go to the added log and count twice.

**Cost.** The cluster keeps the logs that the later disk had, whatever the restored settings say; it did so before, once log/2 and log/3 were moved away.
The command times out on a replica that stays in another history, and on later disks that have elected a leader of their own. Status names both.

**Tests.** `TestALogThatWasAddedAfterTheBackupIsTakenBack` and `TestTakingBackWaitsForAReplicaThatHasNotJoinedItsLog` in internal/log/shard. Both were seen to fail without the fix.
