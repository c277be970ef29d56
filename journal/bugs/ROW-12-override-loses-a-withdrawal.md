# ROW-12: An override lost a withdrawal, and a neighbour's old target stood

**How it showed.** A cell's own target fell to 1.0 while its neighbour's replicas were down, and an override then lost that step. The neighbour stayed at 1.3, under a fresh watermark, for about three minutes.
If smoothing was off by then, those were the first three of the next policy that smoothed, however much later that came.

**Cause.** A range repeats only the targets that it has. The one that it had withdrawn it never spoke of again, so that could only lapse, and nothing lapses while no policy smooths.

**Fix.** A range's first step after an override begins with a notice that retracts all its targets, and then announces those that it has (`announceAfresh`). A hearer takes both under one lock, so no price sees the gap.
While a range has no holder its last targets stand, as ever.

**Cost.** A new kind of notice, from cluster version 3; before that a target lapses as it did. After an override each copy of a range searches its rings, once for all the retractions that reach it together. A cluster that doesn't smooth has no rings.

**Test.** `TestAWithdrawalThatAnOverrideLostIsMadeAgain` in the simulator.
