# REC-24: A twin that returns with slow clocks stops a region that was restarted

**Open** after a reboot or a clean stop, and fixed after crashes. Found by a reading of the project's record. It is a cost of [LOG-5](LOG-5-clocks-ahead-at-start.md)'s fix.

**How it shows.** The east restarts while the west is down. The west returns 20 s behind, and the east refuses events until those clocks are right. Status says why.

**Cause.** The east has kept no time that the west agreed with. Its logs see the same if it started 20 s ahead and the west is right, and then they must stop.

**Fix.** The log already stores such a time: its watermark's bound is the twin's time, carried on only by time that was seen to pass, and a mark carries it across a crash.
A replica that has had no agreement since its start now goes by that (`log/shard/agreed.go`). It costs nothing, and no format changes. `TestARestartedLogTakesEventsBesideATwinThatIsBehind` failed before.

**What is left** is an outage of over 3 s that none of the region's machines saw pass. It looks the same as a restart at once with clocks that far ahead.

**Looked at, and not built.**

| way | why not |
|---|---|
| Let the senders' times break the tie | A region's senders often share its time service. A log that is ahead would go on, and acknowledge events that its twin can't merge |
| An order that names the right clocks | Whoever knows that can put the others right, which ends it within seconds |

**Shown by** `TestARebootedLogTakesEventsBesideATwinThatIsBehind`.
