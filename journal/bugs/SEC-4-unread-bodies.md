# SEC-4: a client fills a node's memory with request bodies that nobody reads

**How it showed.** On each of 776 connections, one health check whose error was never taken, and 1 MB of body. The node grew by 950 MiB in 7 s.

**Cause.** HTTP/2 buffers up to 1 MiB of bodies for each connection, and a stream was charged only for its headers.

**Fix.** Streams are charged for the bodies that they may send, up to that 1 MiB for each connection: a stranger's to the strangers' budget, and a token's to that for streams.
The charge stops when the body ends, and pauses while the handler waits for more of it, since nothing piles up then. Otherwise a token could have had watches on only 256 connections.

**Cost.** One address without a token can have gRPC health checks in progress on 15 connections at once, where it could have a thousand. Checks by `GET` are as before.
One token can have bodies of unknown length waiting for the node on about 250 connections at once. Further streams are reset.

**Tests.** `TestAStrangerIsChargedForBodiesThatNobodyReads`, `TestATokensHolderIsChargedForBodiesThatNobodyReads` and `TestABodyIsChargedForOnlyWhileItCanPileUp` in gateway.
