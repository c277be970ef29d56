# Streams are confirmed as reads are

## The problem

A stream passed on its region's log. After a cut of 20 to 30 s it gave about 2,000 lines under an epoch that reads had left behind, or 5,000 above a cap. A snapshot in a cut had the twin's old prices.

## The design

A range's holder gives a *warrant*: its term, the zones' terms, its last step, its predecessor's last, and the step from which on its prices obey the caps, with the time until which that holds.
The log confirms it by the quorum read that a price needs. A node asks for all its streams at once, at most once a beat, and only about ranges that have a line waiting.
A line needs a warrant that was asked for after the line came, so the order rests on no clock. A warrant is used for 150 ms after it comes.

| what the warrant shows | a plain watch | with a snapshot |
|---|---|---|
| A new holder | Gives the cell's last publication under the new epoch | The same, if no later step of the old holder has the cell. Else it ends |
| A new term of the zone | Waits for the claim | Ends |
| A cap that is due, or a backlog | Waits until it has the later steps | Ends at the cap; gives the backlog |
| No answer | Waits | Holds that region's steps back. A new snapshot leaves the twin's surges out, and the stream ends once they can be given. For its own region's it is [refused](bugs/SNAP-1-an-empty-snapshot-in-a-takeover.md) |

## Options

| option | why not |
|---|---|
| Read each streamed cell | A mirror of everything would cost a read for each publication |
| Judge by the caps that the stream's node knows | A node without ranges doesn't follow them, and none hears the twin's in a cut |
| Vouch only by the newest caps | Every cap would end every busy stream with a snapshot, and a run of caps would starve snapshots. So a warrant goes by the oldest book that has 750 ms left |
| Confirm each batch in the stream's own goroutine | In a cut, the twin's lines would hold up the region's own |
| Tell a watch with `Twinsurge-Keep-Alive` of a cut unasked, as any other is | The Python client of version 4 sends that header, and raises at a line with no price. An upgrade is a cut, so all its watches would end. Those take `notices=true`. At first every watch did, which left a plain one silent |
| Let a mirror open without the twin's surges | With partial prices allowed it would give those cells as 1.0. So its stream is refused |

## What it costs

- A line waits up to a beat, and a round trip to its owner: 80 ms more for the twin's cells. These are by design, and were not measured.
- A node with streams makes up to 20 calls a second to each holder whose prices it streams.
- A stream with a snapshot may end at a zone's move or a failover while prices move, and at any change of caps or policy if it is a second behind.
- A plain watch gives none of the twin's prices until it is within 2 s of them.

What has been written, or lies in a node that froze while writing, can't be called back. `void_ms` bounds that for caps.
