# LOG-602: A slow entry is sent again by every way

**Fixed.** Found by a test of the fix for LOG-103 on real processes.

**How it shows.** At 0.5 Mbit/s, another copy of an entry of 4.4 MB set out every 30 s, and none arrived.

**Cause.** After 30 s of silence the receiving log took the path for broken.

**Fix.** The mesh tells a log while a long message is arriving. A longer patience would have made a broken path cost up to eight minutes.

**Cost.** A reading of the clock for each part of a frame from the other region.

**Test.** `TestAReaderTellsOfAFrameThatIsStillArriving`.
