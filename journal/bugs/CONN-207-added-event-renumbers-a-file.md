# Adding an event to a mapping renumbers a file

**Open.** Found by a later check of the connectors.

**How it shows.** In a cut a file goes to one region, an event is added under `events`, and it goes to the other. After the heal 199 of 100 requests count.

**Cause.** A seq is the record's place times the number of events, plus the event's. Only the comparison with stored batches guards that, and in a cut it sees none of the other region's.

**What would fix it.** A source for each event's name, as in Kafka, with today's numbering kept for files that are begun. To refuse every file in a cut would break promise 4. Neither was tried.

**Shown by** `TestAFileThatGainsAnEventInACutCountsOnce`.
