# NEW6-5: Digests filled a survivor after `region give-up`

**Fixed. Found by** a stress test of 9e3ba8e0 on real processes.

**How it showed.** The west was dead, taken over and given up. At 100,000 events a second with `--max-age 10s`, the east's digests grew by 23 MiB a minute, until it refused events as `disk_full`. With the twin alive they level off at 27 MiB.

**Cause.** Identities expire behind the earlier of the two logs' times, and the twin's stood still for good.

**Fix** (`recovery/giveup.go`). The pairing's `alone_through` takes the place of the twin's time, and the leader moves it on every 5 s. The identities of the time of the twin's tail are spared until its rebuild.
Three rules keep an event from counting twice:

- A log that has begun to forget exchanges no more entries with that twin, and its greeting fails the twin's test. Trimming alone would not do: it is each replica's own, and may lag.
- The twin's tail leaves out what is neither spared nor recent, in a declared gap. `region take-back` then judges those events by the outline.
- The horizon stands still while a shipment that was judged by it waits to be merged.

It begins only once there is an identity later than the spared ones to forget, so nothing changes for a twin that returns sooner. A log that version 5 gave up begins in the same way.

| option | why not |
|---|---|
| Let the horizon follow the log's own time at once | A twin that was only cut off, and whose entries are merged as usual, would have its resent events counted twice. A tail that waits for room could be merged after its identities had gone |
| Use `Pairing.spared` | That list is cleared as soon as the twin is on three disks |
| Spare only up to the twin's last entry | It may have gone on acknowledging until it died, which is known only to be before the command |

**The other stores that wait for the twin.**

| store | after `give-up` |
|---|---|
| The log | Was trimmed already |
| Identities, digests, and clients' charges for them | Follow the horizon |
| The wait after `region take-back`, in which nothing is forgotten | Ends too |
| Windows, and their checkpoints | Never waited |
| The history of prices | Still doesn't expire by age while the twin is silent, but its oldest part goes once it has its share of the disk |
| Caps that have ended | Still kept, up to 2 MiB, after which a new cap is refused with the reason. To forget them could drop a cap in force that only the twin has, which would raise a price |
| Replaced policies | Still kept, since the twin's returning prices name them. From 64 MiB on only policies of up to 4 KiB are taken |

**Cost.** The spared stretch stays until the rebuild: `--max-age`, the time from the twin's silence to the command, `--max-ahead` and 90 s. A twin that was given up though it ran needs `region take-back` for its older events, where the rebuild alone used to do.

**Tests.** `TestIdentitiesAndDigestsExpireAfterTheTwinIsGivenUp` and `TestEventsThatATwinTakesAfterItIsGivenUpNeverCountTwice`.
