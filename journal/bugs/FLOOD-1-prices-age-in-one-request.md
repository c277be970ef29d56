# FLOOD-1: Prices turned partial while their request waited for others

**How it showed.** `test/outside/drive.py --witness` at cd4a5653 had 2 and 9 multipliers that were 2.1 to 2.2 s old, with the seeds 1166049258 and 1778683116, all beside the greedy client.
`--faults greedy` on three cores showed it again: a price was 2.18 s old, in a request that took 1.4 s, while no window was over 0.75 s behind. So it is not [ROW-29](ROW-29-start-of-a-flood.md).

**Cause.** A price that is moving is up to 0.65 s old at its holder: 0.4 s for the twin's events, and a tick. The rest was spent in `multipliers:read`.

- With a witness, each answer waits for a [confirmation](PRICE-9-paused-machine-gives-old-epoch.md) from another site, and the request waited for four in turn: this node's, two waves of its neighbours', and the twin's.
  It asked itself first even for cells whose lease it hadn't, and those then waited for the second wave. In calm that took 470 ms, and the first answers left 1.1 s old. A flood doubled or tripled it.
- The gateway takes again what a wait has aged. But it did so within the request's patience, which is used up just then, and within 250 ms, in which a witnessed cluster can't ask both regions.

**Fix.** With a witness the node asks itself and its neighbours at once, and asks itself first only for a cell that it prices or disowns. Taking answers again has its own time: 250 ms and two confirmations, and 1 s at most.
A calm request for 42 cells of both regions now takes 290 ms. Beside the greedy client on three cores, 22% of the cells were refused for want of patience, where 48% had been.

**Cost.** A request that has nearly partial answers can exceed its `patience_ms` by that time. A node that is not the first choice for a cell looks its price up twice.

**What is left.** An answer whose own holder can't be had in that second round stays as it was, and says that it is partial. That takes a holder that has failed, which may cost time, or a starved one, which is open as [ROW-29](ROW-29-start-of-a-flood.md).

**Tests.** `TestARequestWaitsForOneConfirmationInEachRegion` and `TestACellThatUsesUpTheRequestsPatienceMakesNoOtherPartial` in internal/gateway.

**Runs with the fix,** two clusters at a time on six cores. The oldest multipliers beside the greedy client were 1.5 and 1.7 s old, and in calm they are 0.8 to 1.1 s.

| `drive.py --witness` | |
|---|---|
| 1166049258 | Nothing late. |
| 1778683116 | No late multiplier, and one gap of 5.07 s in a bulk sender's acks. That was the recorder's: it knew only the first nodes, of which two had been removed, and drew those 28 times in a row. Its senders now follow the members, and a second run had nothing late. |
| 899407984 | No rule of safety broken, and [two partial histories](FLOOD-3-history-from-a-thawed-replica.md). |

`rescale_with_caps_witness`, which reads in the same way and had once had a multiplier 2.03 s old, held. `bench --scenario paused-owner` met every target on four quiet cores.

On three cores that other work shared, with a load average of about 200, ten faults with a witness (seed 7) broke no rule of safety, and had 29 late answers, all beside the greedy client.
One request with a patience of 500 ms took 2.8 s, and two of its multipliers were 2.24 s old. So a node that is starved still gives some as partial: see [ROW-29](ROW-29-start-of-a-flood.md).
