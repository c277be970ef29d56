# Roles and the audit trail

An analyst needed an admin token to change the policy. In a review, that token removed two nodes, and no log said who had done so.

**Where the line is written.** `transport.Serve` wraps the method of every call whose scope allows a change, so REST, Connect, gRPC and any server in front of those pass the same code. Logging in each handler was what the node did before, and nine of fifteen changes had no line that named the caller.

**A refused attempt says what was tried.** A stranger's body is never decoded, so its line has only the method. A good token that lacks the scope is let in as far as the wrapper, which refuses it. Refusing at the door was simpler, but the line could not then name the node that was to be removed.

**A stalled log.** Three options were weighed:

| option | why not |
|---|---|
| Wait for the line to be written | A stalled collector would stop an emergency cap |
| Refuse changes once the queue is full | The same, a little later |
| Store the trail in log shard 0 | Orders such as `region abandon` are given when that log is down |

So a change's line has a reserve of 8 MiB in the log queue, and its answer waits up to 200 ms for the write. What doesn't fit is counted, alerted on and logged later as a count.

**A flood of refusals.** The reserve alone is not enough: anyone could fill a disk with lines, and journald drops all of a service's lines beyond its own rate. So refusals beyond 1,000 at once and 20 a second become totals.

**`policy revert`** is a read and a put in the libraries, so it needs no new call, and works against nodes of 9e3ba8e0. It has no default reason, which those nodes would refuse.

**Not covered.** A node that dies between a change's commit and its line leaves none. Caps, policies and declarations still record who made them.
