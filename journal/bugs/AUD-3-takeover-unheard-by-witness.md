# AUD-3: An epoch goes back after a takeover that the witness didn't hear of

**Open.** Found at 03d6772, and fixed but for one case that can't be.

**How it showed.** The west can't reach the witness, the east dies, and the operator truthfully orders a takeover. The east returns behind a cut, and prices again under its old epoch.

**Cause.** The witness supported the east on the west's old record. An operator's takeover needs no fence, so nothing made that record unsettled.

**Fix.** An ask says whether its region has been wholly down, and what it last heard of its twin's stance. Such a region gets support only once the twin has echoed an answer
that was made after the restart, or if the twin has been silent for a period and is bound by all that either site heard. `OLD_NEWS` in models/witness.pml takes that out.

To ask only that the twin was heard after the region fell silent is not enough: it may lose the witness later, and be given the order after that.

**Cost.** A region that restarts while its twin is silent and exempt waits for `region resume`, as it would with no witness. A twin is exempt from 1.5 s into a cut or the other's death.
In a cut, resuming takes one more exchange with the witness. Two more fields in an ask, which an earlier witness ignores.

**What is left.** The west loses the witness within half a period of the east's death, or is down itself and returns without it, and is then told to take over.
The east and the witness get exactly the messages that they would if both regions had died. In that run the east must price every zone within 10 s, by promise 9, and in this one it must not.
Nor can the west hold back: to it, this run is the death of its twin and the witness, for which the order exists.
So one promise must give. To drop the second half of `record.vouches` would close this case, and have every region that returns alone wait for an operator.

A second look found that this stands. These ways round it fail:

- **Let the east resume, but under a higher term.** It does, as it takes over the west's zones. But the west lives and prices too, and can't hear of that, so then its epochs are the ones that go back. One of the two must be silent.
- **Have the west price only for a time without support**, and the east wait that out. The order is also for a region whose twin and witness are both gone for good, and that must go on pricing.
- **Confirm each read at another site**, as for [PRICE-9](PRICE-9-paused-machine-gives-old-epoch.md). The west reaches none, and the east reaches one that knows nothing.
- **Have the command tell the witness.** That works only if the operator's machine reaches it, and the restart that the command asks for then does as much.

`SEEMS_DEAD` in the model is this case. `region takeover` still asks for a restart of the witness, and the simulated operator now does that only if the witness has the survivor as bound.

**Tests.** `TestATruthfulTakeoverKeepsEpochsInOrder` and `TestATakeoverLateInACutKeepsEpochsInOrder` in internal/harness/sim. `TestATakeoverByARegionThatSeemsDeadKeepsEpochsInOrder` shows what is left.
