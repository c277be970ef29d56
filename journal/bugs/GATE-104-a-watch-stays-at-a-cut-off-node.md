# GATE-104: A Go watch stayed at a node that was cut off from its peers

**Found** by a test of the gateway and the clients on real processes, at 263c8dce.

**How it showed.** It gave no price and no error for the 75 s of the run.

**Cause.** Over gRPC and Connect such a node kept the stream open, and still answered pings.

**Fix.** A node that hears no log ends its streams (ce3fde72), and a Go watch then goes to the next node (128156a3). See [PROM-102](PROM-102-a-stream-is-not-confirmed.md) for the rest of that change, and its cost.

**Test.** `TestTheStreamsOfANodeThatHearsNoLogEnd`, for the node's half.
