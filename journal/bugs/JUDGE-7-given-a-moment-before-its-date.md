# JUDGE-7: a price was given a moment before its date

**Fixed.** `TestAStragglerRevivesNoOldReadingOfAClock` fails without the fix. Simulator seed 7202101, one of 2,500, found it at d68fc87d.

Just after a region's freeze of about 28 s, a new holder gave a publication 44 ms before its `published_ms`. The judge allows that seed's clocks 41 ms.

The guess was that the holder had carried the log's time on by a fast uptime. It was the log's own commit time that was ahead, by 528 ms, though every clock was right.
A leader keeps each voter's clock as an offset from its own uptime, and counted it while it had *heard* that voter within a second. After the freeze it took a straggler from each follower.
Those were older than the readings that it had, so they replaced nothing, but they made both count again. Its uptime ran 2% fast, which over 27 s had put them 540 ms ahead, and they outvoted its own clock.

A reading now expires a second after it was taken. That also keeps a clock that was wrong long ago from getting a vote, and lets the answer to a roll call count by itself.
