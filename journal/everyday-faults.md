# Logs, certificates, stops and proxies

A review of everyday operation found faults that the simulator can't show. Each script of that review passed after its fix.

| fault | what was chosen | what else was weighed |
|---|---|---|
| NEW6-2: a stalled reader of standard error stopped a region, since a log's actor writes its own lines | `platform/logqueue`: 1 MiB, one goroutine while there is something to write, and a counter of dropped lines. Nodes, the witness and the connectors use it | A non-blocking descriptor: it is shared with the parent process, and a line could be cut in half. The cost of the queue is that a kill can lose the last lines |
| REP6-4: a renewed certificate of another authority was taken up, and old connections hid that | Check the chain, dates, both uses and the advertised names first | Requiring every name of the old certificate: then no name could ever be dropped |
| The embedded etcd reads the files itself at each handshake, and has no hook for its client side | It reads an inherited file in memory, which holds what the node has accepted | A copy in the data directory would put the key in backups. The run directory may not exist |
| REP6-5: `/readyz` gave 200 until the port closed | Fail it at the signal or the removal, serve for `--stop-delay`, and only then hand over. Ctrl-C and `cluster down` skip the delay | Handing over first would save about a second, but has a node serve in a state that it never served in before. Waiting only if a health check was seen lately misses balancers that check the port alone |
| REP6-6: proxies time each stream, so pings don't keep a quiet gRPC watch open | An empty message every 5 s, for streams that set `notices` | Sending it to all: a program that tells notices by `unconfirmed_region` would take it for a price |
| REP6-7: a read of 1,000 cells with 32 signals passed gRPC's 4 MiB | Every gRPC answer outside the admin scope is checked in one place, on streams too. The Python client halves its request | |
| REP6-9: reflection lacked a service | The list comes from the schema | |
| gRPC's retry policies retried no refusal, since none was Trailers-Only | An answer that has not begun is sent as one frame, for streams too. net/http does that only after the handler returns, so the client's share of memory is now released when the stream closes | The first trial skipped that charge, which let a client that reads nothing hold 1,000 streams a connection for free |
| Under a limit of one CPU a saturated node read as half busy, since Go rounds a quota up to 2 | `cores.Quota` reads the control groups | automaxprocs keeps its reader internal, and rounds too. Not tried under a real limit |
| Pebble's `Preallocate` may reserve nothing | The ballast checks its blocks, warns once, and is not counted on | Writing the bytes: a backup would then copy them |

## The console

Every panel was drawn anew each second, which took away the focus and selected text. Panels are now patched in place by morphdom. The tooltip follows each draw. A hidden tab, a reload and a missing token no longer count as silence of the nodes.
The demo sets its cap once however often it is pressed. At 390 px the regions stack, and tables wrap. `TestConsoleKeepsStillUnderItsUser` tries these in Chromium.
