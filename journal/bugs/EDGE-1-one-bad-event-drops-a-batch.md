# EDGE-1: One mistimed event made a Producer drop its batch, and `Flush` returned nil

**Fixed.** Found at 03d6772.

**How it showed.** Twenty callers shared a Go Producer, and one event was five minutes ahead. `Flush` returned nil to 19 of them, and none of their events was stored. In Python, 2,000 of 2,999 sound events were.

**Cause.** A node refuses a whole request for one event, and both Producers gave up the batch. The Go Producer kept one failure, which the first `Flush` cleared.
In Python an event that `json.dumps` can't write stayed in the batch for good.

**Fix.** The refused events are taken out, and the stretches between them are sent again under the same seqs (client/sift.go, and `_attempt` in Python).
A refusal for age gives the limit, so it takes out every event beyond that at once. What is left is also halved: the limit moves on, and a backlog that was only trimmed to it would never get ahead of it.
A node whose clock is in doubt names only a limit that holds by every time that it may be (`TestTheLimitInARefusalHoldsByEveryTimeThatItMayBe`).
In Python the halving also finds an event that the refusal doesn't name.

A Go `Receipt` is now for one `Produce`, and lists its own refused events. `Flush` can't tell who calls it, so any rule that reports a failure once can give nil to the event's own sender.
It therefore reports a failure until `Dismiss` is called. The Python Producer is for one thread, and raises each refusal once.

**Cost.** A Go program that goes on after a failed `Flush` must call `Dismiss`. Each stretch is a batch to the cluster, and counts against its budget for identities. The clients depend on the wording of the refusal; without it they take out one event at a time.

**An event that one attempt stored, and a later one found too old,** was at first listed like any other, so a caller who mended it and produced it again counted it twice. The cluster can't be asked, as it has forgotten the identity by then.
So the clients note each attempt that got no clear answer, and mark its refused events `MaybeStored` or `maybe_stored` (`TestARefusedEventSaysIfAnEarlierAttemptMayHaveStoredIt`, and its like in Python).
That errs on the safe side, and knows nothing of another process that sent the same identity.
In one run against nodes of 03d6772, with `--max-age 30s`, a freeze, kills and a cut, 19 of the Go Producer's 5,894 refused events counted, and it had marked 233. Two in Python had 5 and 0, and each had marked 65.

**Shown by** `TestARefusedEventCostsOnlyItself`, `TestEachCallerOfAProducerIsToldOfItsOwnEvents`, `TestEveryFlushReportsAFailureUntilItIsDismissed` and `TestABacklogAtTheLimitOfAgeGetsAheadOfIt` in client,
`test_a_bad_event_costs_a_producer_only_that_event` in Python, and `TestMistimedEventsCostOnlyThemselvesThroughKillsAndACut` on real processes.
The third replaces `TestFlushReportsARefusalOnce`, which asked for the nil.

`test_a_batch_keeps_its_identities_after_a_timeout_and_is_dropped_after_a_refusal` failed once on a starved machine. The test was wrong: a region that has just thawed may say `overloaded` while its windows catch up,
and a client with a timeout of a second rightly raises that. The test now flushes again, as it does after `unavailable`, and still asks for the exact count.
