# Working through one address

**The problem.** Through a port forward to a healthy node, `cap set` failed and `status` advised a takeover ([REP-18](bugs/REP-18-through-a-tunnel.md)).
Falling back on the given address mends only that node's region. `compare`, `zone move` and `region rebuild` need both.
And a load balancer may lead to either region, so that a bare fallback could give `region takeover` to the wrong one.

## Options

None was timed: they differ in what they get right.

| option | verdict |
|---|---|
| Keep the address for the region that first answered there | Half of the commands still fail, and it is unsafe before both regions |
| A header that names the region | A node of an earlier release ignores it, and acts on its own region. That is the state of a cluster during an upgrade |
| A `region` field in each call of `Admin` | Nine calls, each forwarded by hand, and `cap set --region` still fails |
| **A path, `/regions/NAME`, proxied over the peer port** | Chosen. To a client it is one more URL, with the failover that it has. An earlier release answers 404 |

## What follows from it

- The proxy finds a node of the twin by `/readyz`, not by the plan. A region on empty disks has no plan, and that is when `region rebuild` needs it.
- `status` says `unavailable` of a silent region only if its twin can't reach it either, and else `unknown`. From one side, a cut still looks like a dead region.
- The Go client starts at an address that no node advertises, and leaves it once an advertised one has answered for the routes. Trying those first would make each command wait out a firewall that drops packets.
- The Python client has no background thread to find that out. It prefers the given address once an advertised one has been silent and none has ever answered.
- The Go client's watch speaks HTTP/2, for its pings, and many load balancers don't. Through one it reads the REST stream, whose empty lines show life from end to end.
- A client that isn't pinned never uses an advertised node of one region as a way to the other. It would only delay the turn to that node's own region.

**A wrong guess:** that an earlier release's 404 would be harmless. It carries the reason `invalid`, so the clients gave up on sound events. They now take it for silence, and turn to the advertised addresses.

## What is left

- `region abandon` can't ask the abandoned nodes themselves whether they are up, and goes by status and the node's own check.
- The console still asks the other region at its advertised addresses.
