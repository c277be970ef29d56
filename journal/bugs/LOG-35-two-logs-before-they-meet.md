# LOG-35: watermarks and the history leave out what abandoned nodes do by themselves

**Open.** It is what the fix of [LOG-31](LOG-31-abandoned-nodes-elect-a-second-leader.md) leaves. No fix has been tried.

**How it shows.** Abandoned nodes return, having dropped the node that went on, and can't reach it. Each side elects a leader and acknowledges events.

- Until the sides meet, both regions give watermarks that pass the abandoned side's events, and counts that lack them and are not `partial`. The events count once they have met, or after the rebuild that status then asks for. In `two_running_logs` in test/promises, reads were short for the 17 s that the sides were apart.
- A price that the abandoned side published, and that never crossed, joins neither region's history. It stays in that side's `*.astray` files. That side prices only once it has heard from the twin or the witness, or after `region resume`.

**Cause.** The survivor can't tell nodes that are gone from nodes that it can't reach, and the operator has said that they are gone. What the abandoned side hands over has events and caps, and no steps.

**To try.** A twin that hears both sides could hold its watermark, and tell the abandoned side to stop. That narrows the first case and can't end it: if those nodes reach nobody, the others see just what they would if the nodes were dead, and must then vouch for what they have.
Prices could be handed over as pages, as a superseded log's are in [LOG-23](LOG-23-old-disks-vouch-for-the-history.md). A cursor that had passed them would still miss them.

**Tests.** `TestNoWatermarkPassesWhatAbandonedNodesAcknowledge` and `TestPricesOfAbandonedNodesThatWentOnJoinTheHistory` in internal/log/shard.
