# REC-25: A survivor's full disks stopped every price

**Found by** [the fourth check of the promises](../runs/promises-fourth.md). With the west dead and taken over, and 200 MiB free, no cell had a price.

**Cause.** A log keeps all that its twin has yet to merge, and rests under 256 MiB. Nothing could tell it that the twin would not come for those entries.

**Fix.** `region give-up` is a takeover that also sets the pairing's `twin_given_up_at`. A resting log takes this one order. The log is then trimmed by its checkpoints alone, until the twin has caught up or been rebuilt. Status advises it when a survivor is low on disk.
A twin that returns needs trimmed entries, which is the known case of old disks: it is refused, replays its tail, and is rebuilt. The survivor keeps the identities of that tail's time, so none of it is left out.

| option | why not |
|---|---|
| Rest at 128 MiB after a takeover | It only puts the stop off, and spends the room that a drain with a clash needs |
| Trim unasked after a takeover | Two mistaken takeovers in one cut would have each region trim what the other lacks. That turns a stop into a loss |
| Trim once for each order | The disks fill again, and the operator must keep repeating it |

**Cost.** A field in the pairing, and a rebuild. Prices still stop until the order is given. Identities and digests aren't freed, so events can still be refused for those. Giving up both regions is forbidden, but nothing can check that in a cut.

**Test.** `TestASurvivorWithFullDisksGoesOnOnceItsTwinIsGivenUp` in the simulator first requires the stop, and ends with the twin's rebuild.
On real nodes the script holds. When the west then came back with 33 events that had never crossed, both regions counted 33 after the rebuild, and `compare` agreed.
