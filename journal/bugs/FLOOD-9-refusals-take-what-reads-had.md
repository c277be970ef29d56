# FLOOD-9: Refusing HTTP/1.1 reads takes the CPU that answers had, and then that of events

**Open.**

**How it shows.** Clients give up after a second, and ask again at once. From three times the capacity, as few as a third of the reads that could be served are answered. From about five times, acks pass a second, and events are late.

**Cause.** [A refusal costs a fifth of an answer](../read-limit.md#step-by-step), half of that in the kernel, and a connection costs several refusals. HTTP/1.1 gives a node no way to make a client ask less.

**Tried.** [Cheaper refusals and slow accepting](../cheap-refusals.md), and [triage of connections](../connection-triage.md), which each moved the limit. [Other ways](../read-limit.md#not-built) were not built.

With [fixed shares](../fixed-shares.md) the excess waits unread, and two to three times as many reads are answered. Acks still pass a second in large floods.

**Shown by** `BenchmarkUnderLoadAFloodOfHTTPReadsCostsOnlyTheExcess` in test. At three times, 65% of the reads before were answered, and the ack p99 was 203 ms. At five, 33% were, and 2% of the events were late.
