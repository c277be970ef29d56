# REP-17: A node died when its log's reader closed

**Fixed.** Found at 49e901c7.

**How it showed.** It died of SIGPIPE, and `Restart=on-failure` left it down. SIGHUP did the same, to witnesses and connectors too.

**Cause.** Go's default for both is to die, and systemd counts that as a clean exit.

**Fix.** Those commands ignore both signals, and `cluster up` ignores SIGPIPE. The node's unit restarts after either, for the moments before that. Commands such as `watch` still end when their pipe closes.

**Cost.** Log lines are dropped while there is no reader. A node outlives its terminal.

**Shown by** `TestServersOutliveAHangupAndTheirLogsReader`.
