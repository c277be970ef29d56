# PRICE-30: a tail from before a restore didn't know its own names

**Fixed.**

**How it showed.** By reading, and then in a test of the stage. A restore takes a declaration back, and its number goes to another name. Disks from before the restore are then started.
A lost product's prices joined the history as the new product's. If the old clocks had been ahead of the new declaration, the events counted under the new name too.

**Cause.** The twin left out only an event whose number was declared after the event's commit.

| fix | why not, or why |
|---|---|
| The tail gives its node's names | Built first. That node may have heard no catalog, or the new one |
| Replay only once the node has heard log 0 | The disks of log 0 may not have returned |
| Leave out every event that the sender can't name | It would lose acknowledged events after a plain rebuild, which is far commoner |
| **Each log records its names while it is open** | Chosen. It adds up to 2 KB to an entry for each declaration, and to each change of life |

The twin leaves out, in a declared gap, the events that it names otherwise. If a product's name differs it leaves out all the tail's prices, since a page mixes the products.

**Cost.** Up to 2 KB in an entry, for each declaration and each change of life.

**Test.** `TestATailsEventsCountOnlyUnderTheirOwnName` in internal/log/recovery.
