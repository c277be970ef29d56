# ORD-1802: Old disks repeated an epoch while their leap was unconfirmed

**Fixed. Found by** the search for other cases of [ORD-1551](ORD-1551-a-right-twin-admits-at-a-lower-epoch.md), and shown in the simulator.

**How it showed.** Both regions were put back on copies that were older than the longest leap, under right clocks that no kernel called synchronised. They published under an epoch that the lost disks had used.

**Cause.** Until a leap is confirmed, commit time goes on from the copy's. The logs admitted each other meanwhile, and took their floors from that time. A takeover and a rebuild already waited.

**Fix.** That of ORD-1551: no life asks for a floor while its log trails the clocks by over 26 s.

**Cost.** Such logs stay dormant until an event of the present time comes, or for 2.5 minutes. The first event is refused, and taken when it is sent again. If both regions' clocks are far ahead, events are refused for that time too.

**Test.** `TestOldDisksPassTheirEpochsThoughNothingConfirmsTheLeap` fails without the fix.
