# PROM-501: A stream gave a price before it was in force

**Found** by a record of clients' requests on real nodes. 263c8dce has it too.

**How it showed.** A region's clocks were set back by 240 ms. About one line in 70 then came up to 80 ms before reads gave it.

**Cause.** A stream waited for a step's date by its own node's timer, and reads go by the holder's time.

**Fix.** A warrant carries the holder's present, and a stream holds a publication until that has reached its date.

**Cost.** A field between nodes. A line that comes early waits for the next warrant.

**Test.** `TestAStreamGivesNoPriceBeforeItsOwnersReadsDo` in internal/gateway.
