# PROM-204: A cell's history ends on an overruled price, once lost disks return

**How it showed.** The outside recorder found a cell that read 5.0, and whose history ended on 1.5, after a rebuild had taken prices from old disks.

**Cause.** A returned page went to the history alone, so the board never noted its publications as overruled.

**Fix.** The board is shown each, and the holder reaffirms the price in force, as after a takeover.

**Cost.** A page that comes twice can have a price reaffirmed twice.

**Test.** `TestAReturnedPublicationThatWouldEndACellsHistoryIsContradicted` in internal/pricing/publisher.
