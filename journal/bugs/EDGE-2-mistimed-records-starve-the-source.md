# EDGE-2: A few mistimed records slowed the Kafka source until sound ones were dropped

**Fixed.** Found at 03d6772.

**How it showed.** With 2,000 records a second, one in 200 a day old, and `--max-age 30s`, 115,147 of 120,000 became dead letters.

**Cause.** The source halved a refused run, one request after another, and each waited for the client's beat: 20 to 30 beats for each bad record.

**Fix.** It uses `SendEach`, the sending of [EDGE-1](EDGE-1-one-bad-event-drops-a-batch.md), which takes about three beats however many are mistimed. In the same run it had committed 119,400 when the last was written, and every sound record counted.
The lag was set by each fetch, so it stood still when the source did. It is now the topic's end, as the brokers give it at the scrape, less what is stored.

**Cost.** A scrape asks the brokers, and has no lag while they don't answer. A dead letter's message no longer starts with `events[0].`.

**Runs.** With 20% mistimed, the first run ended at 119,000 committed, and every sound record counted. One run had three brokers, each killed in turn, and a secured cluster in which a node was killed and the link cut.
The totals of its 106,600 records, a tenth of them mistimed, equalled the recount in both regions. The sink, killed once, left 713 publications in order and with no gap. There were 88 more dead letters than mistimed records, presumably written twice.

**Shown by** `TestTheKafkaSourceKeepsUpWithMistimedRecordsAndShowsItsLag`, with 0.5% and 20% mistimed, and `TestMistimedEventsCostOnlyThemselvesThroughKillsAndACut`.
