# ORD-105: A region whose disks hang is never taken over

- **Found by** the check of orders and the witness, on real processes.
- **Showed as** no price in either region, 45 s after the west's disks hung.
- **Cause.** A leader that couldn't commit went on asking for support, and any ask was a sign of life.
- **Fix.** A leader whose entries have waited a third of a period with no commit asks neither supporter. To both that is lost messages, which the model already has.
- **Cost.** A region whose disks stall for about two leases is taken over, and gets its zones back later.
- **Test.** `TestARegionWhoseDisksAllHangIsTakenOver`.

## A region that sends and hears nothing

- **Showed as** no price in either region after 30 s, in the simulator.
- **Cause.** It asked to be exempt, and went on asking for support. Both supporters granted that, and couldn't know that their answers were lost.
- **Fix.** A bound log asks for an exemption only while it hears a supporter. Once half a period's asks are unanswered it asks for no support either, and sends the witness only checks, which change nothing there. Any message ends that.
  To the supporters this too is lost messages. No message has a new field.
- **Tried.** Going by the time since the last message, and not by the number of asks, made a leader that had only been paused deaf too. Three tests of the package failed.
- **Cost.** A region that has been cut off from both for over 1.5 s gets its support back one round trip later. One that was exempt before it went deaf still needs an operator, as one that dies then does.
- **Tests.** `TestARegionThatSendsAndHearsNothingIsTakenOver`, which fails without the fix, and `TestRegionsThatHeardNobodyPriceAgainOnHearingTheWitness`.
