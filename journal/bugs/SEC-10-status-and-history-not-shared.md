# SEC-10: Status and history are outside the fair shares

**Fixed.** Found at 03d6772.

**How it shows.** Beside 121 answers a second to `/v1/status`, 12 of another client's 50 writes took over 2 s. Beside 2,325 reads of the history a second, 11 of 100 did.

**Cause.** Each status asks every node of the region, on connections without a bound, and needs no permit. Reads of the history call a peer without taking one of its calls, so one reader can take the connections that forwarded writes need.

**Fix.** Callers of status share an inspection that begins after their calls, and over REST its answer is encoded under a permit. Reads of the history and scans take one of the peer's calls.

**Cost.** Status waits up to 200 ms longer while others ask for it too.

**Tests.** `TestCallersOfStatusShareInspections` in internal/cluster/coordinator; `TestOneClientsReadsOfTheHistoryHoldUpNoWrite` and `TestOneClientsReadsOfTheHistoryLeaveCallsForOthers` in internal/gateway.
