# ORD-105: A region whose disks hang is never taken over

- **Found by** the check of orders and the witness, on real processes.
- **Showed as** no price in either region, 45 s after the west's disks hung.
- **Cause.** A leader that couldn't commit went on asking for support, and any ask was a sign of life.
- **Fix.** A leader whose entries have waited a third of a period with no commit asks neither supporter. To both that is lost messages, which the model already has.
- **Cost.** A region whose disks stall for about two leases is taken over, and gets its zones back later.
- **Not covered.** A region that can send and hears nothing asks to be exempt. The witness can't know that its answer was lost, so that takes an operator.
- **Test.** `TestARegionWhoseDisksAllHangIsTakenOver`.

**What is left has a marked test.** `TestARegionThatSendsAndHearsNothingIsTakenOver` finds no price in either region after 30 s.
