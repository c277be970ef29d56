# Every call names its cluster

**The problem.** Clients learn addresses from the routes, and a dead node's address can go to anyone. [OP-104](bugs/OP-104-calls-go-to-another-cluster.md) lost 310 of 400 acknowledged events that way.

| option | verdict |
|---|---|
| Leave out the nodes that the routes call down | Not built. A node is down for seconds before the routes say so. |
| Check only the answer | Not built. By then the other cluster has stored the events or obeyed the order. |
| A field in each request | Not built. Every message needs it, and the other cluster would judge the token first, and give a final 401. |
| `/regions/R` before every path | Not built. It names no cluster, gRPC can't use it, and it leaves the fast path. |
| Headers, checked before all else | Chosen. One handler covers REST, Connect, gRPC, streams and the upgrade to express. |

**Learning the name.** The first answer decides, so given addresses that disagree would make that a race. With several, a caller asks each for `/healthz`, which needs no token and no plan. It waits 1 s after the first answer: a frozen node must not hold up an urgent cap for longer. If only another cluster answers in that second, it is taken for the caller's own; stating the name rules that out, and `--dir` states it.
The commands don't read `TWINSURGE_CLUSTER`, but for `init`: a shell that has it for its nodes could no longer talk to a second cluster.

**A node is a URL and a region.** After a restore the same URL can be in both regions' routes, so both libraries keep their nodes by the pair.

**What failed.** The header was first called `Twinsurge-Cluster`. The peer protocol sends one of that name for version 3's sake, so every call that was passed to the twin was refused.
And once a configured URL was kept apart from the node at it, its routes no longer showed that node to be alive. One whose `/healthz` failed was then never read again, which hung a test of `bench` under the race detector.
