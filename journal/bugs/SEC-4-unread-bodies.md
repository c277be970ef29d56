# SEC-4: a stranger fills a node's memory with request bodies that nobody reads

**Open.** Fixed for clients without a token.

**How it showed.** On each of 776 connections, one health check whose error was never taken, and 1 MB of body. The node grew by 950 MiB in 7 s.

**Cause.** HTTP/2 buffers up to 1 MiB of bodies for each connection, and a stream was charged only for its headers.

**Fix.** A stranger's streams are charged for the bodies that they may send, up to that 1 MiB for each connection.

**Cost.** One address without a token can have gRPC health checks in progress on 15 connections at once, where it could have a thousand. Checks by `GET` are as before.

**Test.** `TestAStrangerIsChargedForBodiesThatNobodyReads` in gateway.

**What is left.** A token's holder can still leave 1 MiB unread on each connection, uncharged. A node takes a connection for each MiB of its memory, so that can be all of it.
`TestATokensHolderIsChargedForBodiesThatNobodyReads` shows that nothing refuses it.

**To try.** Charge its connections likewise, to the budget for streams. Nothing has been tried yet.
