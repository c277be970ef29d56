# OP-106: A node converts its directory, and then refuses to start

**Fixed.** Found at 263c8dce, by a test of upgrades on real processes.

**How it shows.** A node of version 1 was upgraded without one of its flags. It refused to start, and the old release then refused the directory too.

**Cause.** The conversion came before the checks of the settings, of `--run-dir` and of the ports.

**Fix.** `checkBeforeConverting` makes those three first, for a directory of an earlier version. It costs nothing. The etcd port is not tried.

**Test.** `TestANodeThatRefusesToStartHasNotConvertedItsDirectory` in test.
