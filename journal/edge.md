# The edge: a first stage, not yet run

**State.** The code compiles. It has never been run, has no tests, and has not been measured.

## The problem

A single read over plain HTTP costs the nodes about 106 µs of CPU, against 13 µs by the Go client.
The excess is a goroutine, a search and several wake-ups for each request. An earlier prototype in
front of the Go client took 63 µs in all, and 45 µs once it polled its sockets every 2 ms. Those
figures are the prototype's, not this code's. The target is 45 µs at 25,000 reads a second.

## The design

`twinsurge edge --addr URL,… --listen ADDR [--read-listen ADDR]` runs `internal/edge` on one thread.

- **The server is `fastpath`**, which already handles pipelining, slow readers and a clean stop.
  The prototype's own parser handled none of them.
- **Ordinary HTTP/1.1 reads** of one or many cells or multipliers go through a pinned Go client.
- **Every other request passes through** `client.Relay`. So does a read that fails or takes over
  1 s, so that a node words the error. An overload is refused at the edge.
- **Nothing is gathered if the edge has a token**, or callers without one would read with it.
  A request that has a token always passes through.
- **A read of many cells passes through if its parts end at different seconds.** A node gives all
  of them one window end, and the Go client does not.
- **The relay names the cluster and region** on each request, since an address can be reused.
  Naming the cluster would make an old library pass for version 5, so the relay states version 4
  for a caller that gives neither a version nor a cluster.
- **A request other than a GET goes to a second node only if no connection was made.**
- **Each port has fixed limits** on connections, cells in flight and relayed calls. Excess
  connections wait unread, and take the place of those that have been idle for 1 s.

## Known differences from a node

- In a cluster without tokens, the nodes charge all callers to the edge's address.
- The Go client judges `partial` again by the edge's clock, which can only turn it on.
- An overload's message may be the Go client's or the edge's, and an error may come 1 s later.
- With `--insecure`, a gathered read is answered under a host name that a node which is not exposed
  would refuse.

## Remaining steps

1. Test against a real cluster, comparing status, headers and body with a node's: the four reads,
   products, positions, bad input, misdirected calls, web pages, and reads in a cut.
2. Test the relay: sends, gRPC's unary calls, errors and streams, watches, express upgrades, old
   libraries, dead and frozen nodes, a reused address, and an `--addr` that is a load balancer.
3. Test tokens and TLS, above all that a caller without a token never reads with the edge's.
4. Test that the read port refuses every write. `isRead` lets `Upgrade: h2c` pass on the assumption
   that no node upgrades such a request. That has not been checked.
5. Test the limits, eviction, pipelining, slow readers and the stop, also under the race detector.
   Check that a relayed body is never read after a fast-path handler has returned.
6. Run `make generate` for the command reference, run staticcheck, and write a guide in docs/.
7. Measure CPU per read through the edge and straight to the nodes, in turn. Then try the
   prototype's 2 ms polling and its reads without a timer, each by itself.
8. Run the floods. Both ports share one thread here, while the trials that protected sends had a
   process for each port. Connections are not yet shared out by address.
9. Let shared calls name each client, with nodes trusting only an authenticated edge. Then gather
   requests that have tokens.
10. Gather gRPC reads, pack sends, run the edge with every node (`node --read-listen`), and send
    `chaos`, the outside check and the demo through it.
