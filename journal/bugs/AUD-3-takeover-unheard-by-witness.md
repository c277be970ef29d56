# AUD-3: An epoch goes back after a takeover that the witness didn't hear of

**Fixed.** Found at 03d6772.

**How it showed.** The west can't reach the witness, the east dies, and the operator truthfully orders a takeover. The east returns behind a cut, and prices again under its old epoch.

**Cause.** The witness supported the east on the west's old record. An operator's takeover needs no fence, so nothing made that record unsettled.

**Fix.** A log that can't prove its disks is dormant, and doesn't ask the witness at all. One that restarts on its marks says that it has been wholly down,
and gets support only once the twin has echoed an answer that was made after the restart. `OLD_NEWS` in models/witness.pml takes that out.

The first fix also let it resume if the twin had fallen silent while bound, so that a region could return alone after both had died. But the east and the witness get exactly those messages
if the west loses the witness just as the east dies, and is then told to take over. That is `SEEMS_DEAD` in the model, and it is gone. These ways to keep both had failed:

- **Let the east resume, but under a higher term.** The west lives and prices too, so then its epochs are the ones that go back.
- **Have the west price only for a time without support.** The order is also for a region whose twin and witness are both gone for good.
- **Confirm each read at another site.** The west reaches none, and the east reaches one that knows nothing.

**Cost.** If both regions die and one returns, it needs `region takeover` despite the witness. The command no longer asks for a restart of the witness.

**Tests.** `TestATruthfulTakeoverKeepsEpochsInOrder`, `TestATakeoverLateInACutKeepsEpochsInOrder` and `TestATakeoverByARegionThatSeemsDeadKeepsEpochsInOrder` in internal/harness/sim,
and `TestARegionThatWasDownGetsNoSupportWhileItsTwinIsSilent` in internal/ownership/witness.
