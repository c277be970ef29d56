# SNAP-1: In a takeover, a snapshot leaves out its own region's surges

**How it showed.** `chaos --duration 3m --passive --default-ranges` drew seed 3802088704 at 9e3ba8e0. The east lost power and the west took over. A stream at west-1 gave an empty snapshot, though four of its five zones were the west's and had surges.
Its watermark stayed 0 after the takeover was over. A script that opened 1,347 snapshots around takeovers did not repeat it.

**Cause.** The record has `snapshot_done` 49 ms before the first of the west's claims was committed. A takeover raises the terms of all zones, also of those that the survivor had: here from 2 to 18. The holders' warrants show the new terms before the claims are in the log.
`dropHandedOver`, the fix of PRICE-305, took any later term to mean that a zone had gone to the twin. So in that moment it dropped the west's own rows, and marked the twin's as withheld.
The claims then restated most cells. A claim doesn't restate a cell that it also publishes, and those were the four that the judge caught.

**Fix.** Reading the code for the same kind of fault found two more ways, so there are three changes:

| way | now |
|---|---|
| A later term under the same owner | The rows stay, and the range's snapshot is taken again once the claim is in the log |
| A region's own holder gave no warrant for longer than a failover, and the snapshot was sent without its surges | The stream is refused as `unavailable`. Only the twin can be given up |
| A snapshot lacked the twin's surges, and this region then claimed their zones. The stream could go on with a watermark of 0, and give changes of cells that it had left out | The stream ends, so that its client takes a new snapshot |

**Not affected.** A mirror's stream was refused whenever anything had been withheld, which held in all three. An area's read waits for the claim (`awaitsClaim`), and lists as refused each zone that no survey speaks for.

**Cost.** While a range with surges has no holder, a snapshot of an area that touches it is refused, where it used to be incomplete.

**Tests.** In internal/gateway, `TestASnapshotInATakeoverHasItsOwnRegionsSurges`, `TestASnapshotIsRefusedIfItsOwnRegionCannotConfirmASurge` and `TestAStreamThatLacksTheTwinsSurgesEndsWhenItsRegionClaimsThem`. Without the fix, the first gives the record's empty snapshot.
