# GATE-2351: A healthy region gives an old refusal again

**Fixed.** Found by the thirteenth check of the record against the promises. 263c8dce has it too.

**How it showed.** East had refused sends while it was dormant. After 15 s of health, 24 to 50 of 96 simultaneous sends were told that it couldn't reach the other region. Nothing was lost.

**Cause.** A gateway lets one request probe a node that has refused, and gives the others that refusal. It did so however old the refusal was.

**Fix.** A refusal is forgotten once no request has renewed it for a second.

**Cost.** The first requests after a quiet second all go to the node. Sends that meet no refusal take the same path as before.

**Test.** `TestAnOldRefusalAnswersForNoRequest`. Without the fix, one request of ten reaches the node. The case on real processes now has no refusal.
