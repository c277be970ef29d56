# LOG-41: An abandoned node that returns first strands its side's last events

**How it showed.** Abandoned nodes have come back in a cut, been resumed, and acknowledged events while one of them was down. Then all stop, and the one that is behind starts over a second before the others.
The other two never elect a leader, so the twin doesn't get those events.

**Cause.** The first node's own log holds nothing that the twin lacks, and it hears nobody of its side, so it joins the override. After a reboot the others need every vote.

**First fix.** A replica that knows its log to have been resumed gives way only once an entry says that the twin has the tail. If its side is gone for good, status names two histories, and an operator empties it.
That left the node which went down before the resume. We called that undecidable, and it is for that node. It isn't for the leader, which knows who has the resume.

**Second fix.** A resume has two phases. The first commits `resumed_ms` while the log stays dormant. The log opens once every voter's node has that entry on its disk.
The order is refused while a voter is silent, so a failed command normally leaves no first phase behind. `models/resume.pml` has the rule.

| instead | why not |
|---|---|
| Wait longer for an election | It can't tell late peers from dead ones |
| Let the two that remain go on without it | That is an override, whose lineage would outrank the one that the twin has admitted |
| Count a voter that has left as a pledge from an empty disk | A new rule of elections, and a repair. Not tried |
| Wait after any election, resumed or not | Abandoned nodes that came up once by mistake would each need an operator. And two that elect by their marks leave no trace on the third, which may itself be the override |
| Only refuse while a voter is silent | A voter can die as the order comes: `ONE_PHASE` in the model, and a case of the test |

**Cost.** A dormant log in a cut can't be resumed, or take over, while a voter is down. That is a third fault, and the node must be started, replaced or abandoned. A resume takes one more entry.

**What is left.** A voter that loses its disk after the resume joins the override, as any empty node must. If the others reboot too, they keep the events and wait. Status names two histories, and step 4 of [the runbook](../../docs/guides/runbook.md#two-histories) brings each event to the twin once.
The override's gap covers those events only if it was admitted after them. Otherwise nothing outside that side knows of them until it is heard.

**Tests.** internal/log/shard/returning_test.go. The test of the stranded events, which wanted the bug, now wants the refusal and then all ten events. Its old checks remain, for a lost disk.
`TestAnOldDiskFromAnOverrideHandsOverItsEventsOnASecondAbandon` resumed a log beside a voter in another history, which is now refused. It resumes before that disk returns, with the same sends and checks.

On real processes under load the resume was refused, and went through after an empty disk, and after an abandon. That run showed the command giving the dead node's connection error in place of the refusal. An answer now outranks such an error: `TestADeadNodeDoesNotHideAnothersRefusal`.

**A second reading** found the replaced tests as strict as before, and no promise broken. An upgrade with one machine dead never meets the new refusal: its logs wait for that node before they elect. After `region abandon` the resume went through, 55 s after the stop, and the run held.
`power_cut_in_cut` held. `upgrade:cut` and `both_boot_ahead` each broke once, on two cores that up to four clusters shared. In the first the upgraded region never answered, probably because the script reads the cluster's name from a log after a fixed second; the logs weren't kept.
In the second, prices paused for up to 7.4 s, and one read 1.9 where 2.0 was due. Each was then run once with the cores to itself, and held.

**Since then** a replica [hands its events over with no leader](../handing-over.md), and status names the files that no log takes.
