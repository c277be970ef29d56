# STATE-105: Repeats filled the disks uncharged

**Found by** a check of the window state on real nodes, at 263c8dce. One client added 100 MB of checkpoints, and one that held 4 MB was refused.

**Cause.** A client is charged for one run of each actor in each minute. The encoder tried to join a sighting only to the actor's latest run, so times that went back and forth made a run of each event.
Pings, and the samples of a signal's last value, were likewise stored each and charged once in 15 s or in a second.

**Fix.** The encoder tries the actor's first run and then that of the sighting's minute, so it stores what is charged. Every ping and such sample is charged, in memory and on disk. Leaders tell each other of these charges in `Findings.counted`.

**Cost.** A second probe for a sighting that is over a minute from its actor's first. The format of pieces is the same.

**Not covered.** Runs are charged once in 15 s. With a shorter `--checkpoint-every`, an actor that repeats is stored more often than that, by the ratio of the two.

**Test.** `TestRepeatsAreChargedForWhatTheyTake` in internal/state/window compares a survey with a real range. Without the fix, 2.6 MB were charged as 1.8 kB, and 2.8 MB of pings as less. The script on real nodes holds.
