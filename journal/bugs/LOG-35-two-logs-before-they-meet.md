# LOG-35: watermarks and the history leave out what abandoned nodes do by themselves

**Open.** It is what the fix of [LOG-31](LOG-31-abandoned-nodes-elect-a-second-leader.md) leaves. The short reads have no fix, and the prices are mended in part.

**How it shows.** Abandoned nodes return, having dropped the node that went on, and can't reach it. Each side elects a leader and acknowledges events.

- Until the sides meet, both regions give watermarks that pass the abandoned side's events, and counts that lack them and are not `partial`. The events count once they have met, or after the rebuild that status then asks for. In `two_running_logs` in test/promises, reads were short for the 17 s that the sides were apart.
- A price that the abandoned side published, and that never crossed, is in neither region's history until that rebuild, and in some cases after it. That side prices only once it has heard from the twin or the witness, or after `region resume`.

## The short reads

Let a, b and d have dropped c while it was down. Then all three lose power. Take three runs.

1. They start again, cut off from c and from the twin. Nobody has run `region abandon`.
2. An operator has c go on alone, and they never return.
3. An operator has c go on alone, and they start again as in the first run.

The first run is a restart in a cut, beside a dead node that is no longer in the log. They must take events (P9, P46). They can't tell the third run from it: their disks are the same, since they were down when the command was given, and they hear nobody in either. So in the third they acknowledge an event, at some commit time t.

In the second run c and the twin are connected, and the operator's word is true. Their watermarks must move, and pass t within 2 s (P8, P22, P40). They can't tell the third run from it, as no message of a, b or d reaches them in either. So in the third they give a watermark past t without the event, against P7.

No clock or timeout separates the runs, since the nodes may return at any time. Nor does the witness, which the three may not reach either. To make them wait for c or the twin would let one dead node and a cut stop a region, and to make c wait for them is to have no `region abandon`.
Only the operator's word separates them: it is false in the third run, and the promises assume that it is true.

**Tried: a twin that hears both sides holds its watermark.** [The patch](LOG-35-twin-holds-its-watermark.patch) renews `Pairing.twin_owes` for as long as the twin turns the abandoned side's messages away.
The twin's watermark then stayed before the events while it heard that side, and until they crossed once the sides had met. So `TestNoWatermarkPassesWhatAbandonedNodesAcknowledge`, which has the link up, no longer showed the bug. It was not kept:

- When that side lost power, or its link, the watermark passed its events 1.6 s later. To hold on is to stop the watermark for good if it never returns, which is the second run again.
- The twin doesn't know from when to hold. The patch goes by the greeting's `doubt_since`, which can be that of the log's first era, and the watermark fell to zero. Any time early enough can be behind a watermark that was given out.
- It does nothing for reads in the survivor's region, which would need a new message.

To have the twin tell that side to stop was not tried. It too needs a new message, and does nothing in the third run.

## The prices

The log's steps can't be handed over as events are: a range passes over a step whose commit time it has read past, and one that it took would move the prices in force. Only ranges can make pages of history, and those that read the abandoned log keep its prices after the sides have met.

So a log that records a contest now counts as having lost prices, and status asks for a rebuild. Before it drains, it recalls its own records of the contested time from every replica of each range, and ships them as pages, as a superseded log does in [LOG-23](LOG-23-old-disks-vouch-for-the-history.md).
`TestPricesOfAnAbandonedSideAreKept` in the simulator fails without that.

**Cost.** After two logs have met, the region always needs a rebuild, and leaves scans to its twin until then.

**What is left.**

- A cursor or a sink that has passed those commit times misses the prices, as in [LOG-18](LOG-18-disks-away-past-the-age-limit.md).
- A price that no replica of its range still has is only in that side's `*.astray` files.
- The prices in force go on from the survivor's, so a reader can see a cell's price go back, or a version come twice under a later epoch. The simulator's judge said so in 4 of 20 runs with several logs, in which that side lost power before they met.
- A rebuild hands over one stretch. If the twin has lost prices too, it is the twin's.

**Tests.** `TestNoWatermarkPassesWhatAbandonedNodesAcknowledge` in internal/log/shard, and `TestPricesOfAbandonedNodesThatWentOnJoinTheHistory`, in which no range has the price.
