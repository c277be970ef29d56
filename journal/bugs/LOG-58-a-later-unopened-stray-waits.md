# LOG-58: A later stray of an added log waits, though it never opened

**Open.** It is what is left of [LOG-55](LOG-55-an-added-logs-founder-stays-astray.md). The log serves meanwhile, and nothing is lost.

**How it shows.** A founder's disk goes back to an added log's first entry, and a plan gives that node two other founders while the log runs on. They hold an election, and never open.
Such a replica doesn't join the admitted log, and status names two histories until its disk is emptied. No random seed has shown it.

**Cause.** A stray gives way unasked only to a later history.

**Not tried.** Giving way to an earlier one too. Its leader may have been replaced without knowing it, and would then recruit a lagging replica of the right log.

**Shown by** `TestALaterStrayThatNeverOpenedJoinsTheAdmittedLog` in internal/log/quorum.

**Another wait of an added log, with no test.** Seed 513009214 fails as stuck at 6dc3156d. One founder died before it had an entry, and the leader then lost its disk, so the third replica reports lost entries.
The log had taken no event, and the founding logs serve, but no more are added. Status advises moving the log's directory away only "if there was a restore", and there was none. With that done anyway, the seed passes. Two scripts failed to repeat it.
