# CONN-2402: An empty `--source` spoilt `send`'s advice

**Found** by a check of the connectors on real processes.

**How it showed.** A file with a dead letter was sent with `--source ''`, as an unset variable gives. The command that `send` printed for the mended file counted the other records again.

**Cause.** `send` takes an empty source for none, but its advice asked only whether the flag was given.

**Fix.** The advice goes by the value too. Refusing an empty source would have broken commands that work. It costs nothing.

**Test.** `TestTheAdviceNamesTheSourceThatAnEmptyOneStoodFor`.
