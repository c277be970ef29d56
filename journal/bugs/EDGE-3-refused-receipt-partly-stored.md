# EDGE-3: A Receipt that was "refused as a whole" was partly stored

**Fixed.** Found at 03d6772.

**How it showed.** A batch straddled seq 65,536 and had one mistimed event. 536 of its 999 sound events were stored, and once they were produced again they counted as 1,535.

**Cause.** A batch is sent in pieces, which are refused apart, and the first error stood for all.

**Fix and cost.** Those of [EDGE-1](EDGE-1-one-bad-event-drops-a-batch.md): all the sound events are stored, and the error says so.

**Shown by** `TestARefusedEventCostsOnlyItself` in client, whose batch straddles that seq.
