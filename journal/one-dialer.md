# One dialer, and nodes that check that they can be reached

## The problem

A stress test and a trial of everyday operations found five faults at 9e3ba8e0. None lost an event, and four could stop a region.

| fault | trigger | before | now |
|---|---|---|---|
| NEW6-1 | The name servers fail for 30 s, and each node pauses for 0.5 s | Half of all prices failed, and acks took 25 to 30 s | No read or price failed; the longest ack took 0.53 s |
| REP6-1 | A node restarts with an `--advertise` name that doesn't resolve | 8 of 8 sends to the other nodes failed; its `/readyz` gave 200 | 0 of 40 failed; 503 |
| REP6-2 | Nodes take each other's addresses, and DNS follows 8 s later | Not healthy after 60 s | Healthy |
| REP6-3 | The first name server is silent, and a node restarts | A third to a half of sends failed | 0 of 75 failed |
| REP6-8 | `--advertise HOST:PORT` | The node started | Refused, by the flag's name |

The last column is one run of each fault's script, with six nodes on three shared cores.
The simulator could find none of these, because it has no connections, and `chaos` broke old and new connections together.

## Names

Each dial used to make its own lookup, inside a limit of about a second. Now a dial starts a lookup in the background, waits 50 ms for it, and then uses the addresses that it has.

- **Waiting for the lookup, and falling back only on an error,** was the first sketch. It passed NEW6-1's SERVFAIL case, but a silent server gives no error within the dial's limit.
- **Never waiting** would send the first dial after a pod has moved to its old address, which may be silent. 50 ms covers a sound name server. Only the dials in a lookup's first 50 ms pay it, and lookups are 200 ms apart.
- **Refreshing every name on a timer** would cost 720 × 720 lookups a period in the largest cluster. A node looks up a member when it is new in a plan or comes back, and when it dials.
- **The addresses are saved,** so that a node can start in an outage. A saved address is no more dangerous than the IP addresses in a cached plan.
- **Learning addresses from incoming connections** needs no file, but is wrong behind NAT, and on any machine with several addresses.

## etcd and the commands

With the dialer in the node alone, all five scripts passed, but two things still failed behind a silent first name server.

| | the node alone | with the change |
|---|---|---|
| A restarted node joins the embedded etcd | Not within 25 s, so the region stayed degraded | Healthy after 1.7 s; after 1.6 and 2.3 s with both servers silent |
| `twinsurge status` | Failed after 5.0 s | Answered after 5.6 s |

etcd's transport has no hook for a dialer. Giving it IP addresses would break the certificates' names, so the child process gets a `net.DefaultResolver` that answers from a dialer, seeded with the node's addresses.
The Go client and the commands share one dialer, and a command waits for its first lookup before any call's time limit starts. The Python client, and the client of a user's own etcd, are unchanged.

## Naming the node

An old address may be another node's, so the fallback needs this. A call has the header `Twinsurge-To`, any other node answers 421, and the caller closes the connection.
It closes the socket itself: `net/http` reuses a connection whose answer had no body, whatever is done with that answer.

The first plan was to name the node in every call. That would break the search for a planner: if all nodes come back at each other's *numeric* addresses, every name in the cached plan is wrong, and only "who is there?" gets an answer.
So searches take any node's answer, and close the connection afterwards if a plan has another node at that address.

## A failed probe closes nothing

A failed probe used to close the idle connections, because a cut may have killed them without a word. In a DNS outage those were the only ones that worked.
They are now closed when a probe *succeeds* after one has failed, which shows that they can be replaced.

## Who finds that a node can't be reached

| option | why not, or why |
|---|---|
| Peers report failed dials, and the planner counts them | An idle cluster dials nobody, so a rolling restart would go on. Complaints about a node that was only paused arrive after it is back. The node itself learns last, and not at all without a planner |
| A node dials its own address | It passes a firewall that stops others, and fails without hairpin NAT |
| **A node asks a peer to call it back** | Chosen. The node gets the error first hand, for `/readyz` and its log. A paused node asks nothing, so no complaint is stale. It costs each node one connection a second |

The verdict takes 3 s of failures from every peer that answers, of up to three. A peer that can't be reached itself doesn't count, or a fault of the whole region would take every node out of its load balancer.
Giving way reuses the probation of slow nodes, so the logs and leases needed no new rule.

That needs a planner which the others can reach. If the planner is the unreachable node, their reports never arrive, and they never get its plan. So such a planner leaves etcd.
With no planner at all, an unreachable leader is not ready, but keeps its lead.

## Advice in status

Status is computed afresh from the latest reports, so it can't time a problem. The evidence that a state lasts is there all the same: how long the log has stood still, how long the twin has been silent, how long the node has run, and what kind of error a dial gets.
`internal/cluster/health/advice.go` uses those. Status no longer speaks of revoking a token, since a light client looks heavy whenever its requests pile up behind a fault.
