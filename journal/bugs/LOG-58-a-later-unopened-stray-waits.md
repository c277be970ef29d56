# LOG-58: A later stray of an added log waits, though it never opened

**Fixed.** It was what is left of [LOG-55](LOG-55-an-added-logs-founder-stays-astray.md). The log serves meanwhile, and nothing is lost.

**How it shows.** A founder's disk goes back to an added log's first entry, and a plan gives that node two other founders while the log runs on. They hold an election, and never open.
Such a replica doesn't join the admitted log, and status names two histories until its disk is emptied. No random seed has shown it.

**Cause.** A stray gives way unasked only to a later history.

**Fix.** Once it has had the time to elect a leader and has none, it also gives way to an earlier history's admitted leader. That leader may have been replaced without knowing it, but can then commit no roster. The stray had no entry with a commit time, so nothing is lost either way.

**Cost.** None was recorded.

**Test.** `TestALaterStrayThatNeverOpenedJoinsTheAdmittedLog` in internal/log/quorum.

**Another wait of an added log, with no test.** Seed 513009214 fails as stuck at 6dc3156d. One founder died before it had an entry, and the leader then lost its disk, so the third replica reports lost entries.
The log had taken no event, and the founding logs serve, but no more are added. Status advises moving the log's directory away only "if there was a restore", and there was none. With that done anyway, the seed passes. Two scripts failed to repeat it.
That seed, 513013785 and 1513015790 now pass, as do the 400 from 513009000. Other changes have moved every run, so that doesn't show this wait to be mended.
