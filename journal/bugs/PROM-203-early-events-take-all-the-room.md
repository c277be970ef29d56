# PROM-203: Events that were dated ahead took all the room for windows

**Found by** [the tenth check of the promises](../runs/promises-tenth.md). With `--max-ahead 10m`, one client's repeats held 94% of the store, and a client that held 2% was refused.

**Cause.** A range keeps every early event, repeats too, until its second is near. A repeat was charged for only 15 s.

**Fix.** A new account, `budget.Early`, has 32 bytes for each event that is over 2 s ahead, and twice that for a ping. Its charges last for `--max-ahead`, so each is scaled by the part of that for which the event waits.
Charging in full would blame a sender whose clock is 5 s fast a hundred times over. Dropping repeats in the range would not do: the same riders can be spread over 600 seconds.

**Cost.** One more number in each charge in the log.

**Test.** `TestRepeatsAreChargedForWhatTheyTake` in internal/state/window, where 12 MB were charged as 2 kB. On real nodes the flood now holds 218 of 322 MB, is taken to hold 210, and is the only one refused.
