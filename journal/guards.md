# An order says what it was given against

## The problem

A request could wait for any time at a paused node, behind a proxy, or in a leader's list, and was then obeyed against whatever state it found.
That lost acknowledged events ([ORD-106](bugs/ORD-106-an-old-abandon-is-obeyed-later.md)) and made two owners ([OP-107](bugs/OP-107-a-paused-node-repeats-a-takeover.md)).

## The options

| way | why not, or why |
|---|---|
| Drop a request whose caller has hung up | A proxy may pass on no hang-up. `abandon` did this already. |
| A deadline that the node checks | The order also waits in the leader's list (ORD-103). It would compare the operator's clock with the node's. |
| Remember the IDs of orders in the log | A new stored format. It says nothing of an order that was never begun, and a log with no leader can store nothing. |
| Compare a digest of the whole state | A takeover by the witness, a change of stance or an election would refuse an urgent order. |
| **A guard from status, with the state that matters and each log's own clock** | Chosen. The check needs nothing stored, and no two clocks are compared. |

## What a log checks

Each checks in the entry that would carry the order out, and also when it takes the order on.

| order | refused once |
|---|---|
| Any | The log's clock is 30 s from the guard's, either way. A command allows 10 s, or less if its own deadline is sooner. |
| Takeover, resume, start-over, rebuild, accepting strayed copies | The log is in another life. |
| Takeover, resume | The twin has a term, or either log a floor, above the guard's top term. The region's own terms don't count, so a repeat passes, and adds nothing. |
| Abandon | The replica has known a leader, or restarted, since. Its word lapses with the guard too. |

A command reads status before it asks for consent. Each try keeps those states, and takes fresh clocks.
A rebuild is the exception: its loop decides anew from each status whether one is needed, and takes that status's guard.

A log remembers its last 64 takeovers, resumes and rebuilds, by the time of the guard's first status, and gives a repeat the first answer. A repeat of an abandon is answered by a log that runs, and one of a start-over is refused, as its log was emptied.

## Orders that no such log carries out

Declarations and moves are checked by log 0 as it proposes them, against a version or a time of its own. `node remove` names the plan's version, and the planner refuses it if a node has joined since: comparing for equality would starve it in a rescale. It expires by the planner's clock.
`init` expires by the clock of the node that takes it, since there is no log yet. A policy expires as a declaration does.

## The witness

A resume or takeover made the region exempt, which only its own log knew. Now it does so only on the word that the witness is stopped.

- Without the word, a resume opens the log, and the region needs support as ever. One that was exempt asks again, since its disks may be from before it last bound itself.
- Without the word, a takeover takes no zone. We considered having it wait until the witness had told the twin. But an exempt twin that is silent can't be told, and a bound one that is silent is taken over anyway. So it only keeps what the witness has given.

## Cost

Plain callers of five calls must read status first. Each try of a command reads status too. A takeover [waits until every log is ready](bugs/OP-201-a-refused-takeover-takes-half.md).
A region with a witness that is resumed out of its reach gives no price.
