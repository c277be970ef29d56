# LOG-107: Beside a hung disk, another node's crash stops the log

**Fixed.** Found at 263c8dce, by a test of the log on real processes.

**How it shows.** The log committed nothing until the hung node was killed.

**Cause.** A replica that has restarted is admitted by a commit, which needed the hung disk. Heartbeats kept the leader in office, so no election used the marks. An election, too, waited for the pledge of a hung replica that had answered its survey.

**Fix.** A leader that has committed nothing for 5 s resigns, if a voter that has restarted is waiting. A replica whose flush has taken over a second takes no part in surveys.
Silencing such a replica altogether was not chosen: if all disks stalled, the log would lose its leader, its reads, and after 30 s its life.

**Cost.** The two faults together stop the log for up to 12 s. Nothing changes on the path of events.

**Tests.** `TestALogOutlivesAHungDiskAndACrash`, for each pair of roles, and `TestAnElectionDoesWithoutADiskThatHangsOnItsPledge`. The script that first showed it passes.
