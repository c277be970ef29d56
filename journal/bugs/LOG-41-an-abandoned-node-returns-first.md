# LOG-41: An abandoned node that returns first strands its side's last events

**How it shows.** Abandoned nodes have come back in a cut, been resumed, and acknowledged events while one of them was down. Then all stop, and the one that is behind starts over a second before the others.
The other two never elect a leader, so the twin doesn't get those events.

**Cause.** The first node's own log holds nothing that the twin lacks, and it hears nobody of its side, so it joins the override. After a reboot the others need every vote.

**Fix.** A replica that knows its log to have been resumed gives way only once an entry says that the twin has the tail. If its side is gone for good, status names two histories, and an operator empties it.

| instead | why not |
|---|---|
| Wait longer for an election | It can't tell late peers from dead ones |
| Let the two that remain go on without it | That is an override, whose lineage would outrank the one that the twin has admitted |
| Wait after any election, resumed or not | Abandoned nodes that came up once by mistake would each need an operator, though they can have acknowledged nothing |

**What is assumed.** A node that went down before the resume has the same disk, and hears the same, as one whose side was never resumed and is destroyed. It joins the override.
The events then stay on two disks, both regions declare a gap over them, and step 4 of [the runbook](../../docs/guides/runbook.md#two-histories) brings each to the twin once.

**Tests.** `TestAnAbandonedNodeThatReturnsFirstStrandsNoEvent` and `TestEventsStrandedByANodeThatMissedTheResumeAreDeclaredAndCanBeFetched` in internal/log/shard.
