# Bugs, and what found them

Each was in committed code. "Rereading" is a separate reading of the code, by itself or against a measurement.
`git show` on a hash has the fix, and most often the test that now holds it.

## Counts and logs

| where | what was wrong | found by | fix |
|---|---|---|---|
| log/shard | After `region abandon`, a region took a resend of events that it had lost, but had shipped, for new; its twin counted them twice. | `TestOperatorCanAbandonThatReplica` | d2a6018 |
| log/quorum | Electors took an override's lineage on pledging. If the candidate then lost, it deleted its own log, the most advanced one, with acknowledged events. | simulator, 2 of 800 seeds | ff5716a |
| log/quorum | A unanimous election could add up pledges that were never true together. | Spin, `restart.pml` | ff5716a |
| log/quorum | Two candidates with equal logs refused each other, timed out together and tried again, for minutes. | simulator, 3 of about 1,500 | ac0f4ab |
| log/quorum | A rebuilt region counted terms from the same number as the lost one, so a disk from before the loss passed its entries off as the new log's. Two overrides could share a term likewise. | simulator | 99a0494 |
| log/quorum | A Raft message that no replica sends, or a roster with a repeated ID, panicked the node. | `FuzzRaftMessage`, `FuzzRoster` | 44169bc |
| log/quorum | A replica on an old disk, whose roster named only nodes since removed, elected itself when those were abandoned, beside the running log. Events were lost and epochs went back. | simulator, seed 78426 | 6e04df0 |
| log/quorum | That fix missed an order given at the stale node itself, where both plans were old. | `TestOverrideAsksWhereTheLogWent` | 16ae327 |
| log/quorum | A stale reading of a clock just put right seconded the next wrong clock, so commit time went an hour ahead and the shard refused events. | simulator, seed 29123 | 27cc3fc |
| node | A new data directory's own name was never synced, so a power cut could take a region's logs. | simulator | 304c056 |
| log/wal | Entries that the cache still served were handed to a file's `Write`, which may change them. Harmless with real files. | the shard's tests under `-race` | 30ffa54 |
| log/shard | After an override lost data in one region, the other's log stopped in a loop, looking for its trimmed copy of an event. | simulator, 1 of about 10,000 | afbf215 |
| log/shard | Merging a resend that both regions had taken was quadratic in its batches, so one shipment would depose each leader in turn. | rereading | c67cf94 |
| log/shard | Entries were bounded only by bytes, and 50,000 equal events pack into about 30, so a client could make an entry that no reader could unpack. | rereading | c67cf94 |
| log/shard | A twin's entry of over 2 MiB that followed a leap in its commit time waited nearly as long as the leap. | rereading | c67cf94 |
| log/feed | A peer's stretch could unpack to 4,000 times its size. | rereading | 068b981 |
| log/feed | A node kept reading its own log replica after the log had dropped it, so moving a replica paused watermarks for about 1.1 s. | `bench --scenario concert` at full load | 8d73497 |
| log/quorum | A late copy of an old message replaced a peer's newer reading, so clocks that were wrong at different times made a majority, and commit time jumped an hour. | simulator | f25c9a5 |
| log/shard | A flood in one region starved the other's own senders. | a run on separate machines | dfbab44 |
| log/shard, state | A drain sped up until ranges lagged, and its events were counted inside reads: a read p99 of 400 to 2,200 ms. | `bench --scenario long-cut` at full size | 5e68269 |
| platform/mesh | A new node that led a log before the twin's plan listed it got no receipts, so the watermark passed 2 s during an add. | chaos, `stale` | b64f0b3 |
| log/quorum | After an override had left one voter, that node came back on a disk from that time and elected itself unasked, losing acknowledged events. | rereading, then the simulator with one of its rules taken out | 2ae3bea |
| log/quorum | A log with four voters waited for a dead node although two voters still ran. One node that died twice could bring that about. | chaos seed 312329132, `stuck` | a9a5771 |
| log/quorum | Two voters that an override had left took each other for everyone, even after both had restarted. | rereading 2ae3bea, with Spin's `NO_SEAT` | 0d87236 |
| log/quorum | When a sole voter's disk went back, the next election didn't count as an override, so the epochs in the lost entries were used again. | simulator, 4 of 2,500 seeds thick with overrides | 6954eee |
| state/checkpoint | A crash in a store's first commit could leave a catalog without its pack. It was seen as damage, and never served. | `TestCrashAtEveryWrite` | d23855a |
| state/window | A range over 5 s behind its log sent every read to the recount from disk. | rereading | eae58be |
| log/shard | A small cluster drained a backlog as fast as its CPU allowed, with acks and reads taking a second. | `long-cut` on three cores | 91523da |
| log/shard | The stronger region took a flood faster than its twin could count it, so an overload went on as a backlog. | a full-size `paused-owner` | 3499d73 |
| log/shard | The fix for that also held a healthy region to twice its usual traffic while its twin answered but merged nothing: with full disks, or after a change of leader in a one-way cut. | rereading, then `TestATwinThatAnswersButMergesNothingHoldsNothingBack` | ff52b62 |
| log/quorum | After an override, damage took committed entries from the only disk that had them. Every candidate was rightly refused, but status gave no reason, and no command could end the wait. | simulator seed 426782, at 419de34 | f533046 |
| platform/clock | A step forward of every clock in both regions was ignored for 10 minutes. | inferred from a benchmark's watermark | 7b5326c |
| platform/clock | With that fix, a region that had fewer nodes running than the other followed a step of the other's clocks alone, within seconds. | a second reading | e3cd215 |
| log/quorum | Once segments were deleted slowly, a replica whose log had moved away was closed first, and left them on its disk for good. | a second reading | 3e1254a |
| log/quorum | A replica whose log had moved away emptied it again five times a second. On a slow disk it never got to retire, so its node could not be removed. | a second reading | 14e4120 |
| log/quorum | A leader whose own disk was full merged nothing of the twin's and went on leading, so its region was partial for 11 s. | the second check | 2e40a9b |
| log/quorum | With that fix, a leader that was stopping kept the lead if the next replica was short of room. | a second reading | 54edd83 |
| log/dedupe, log/shard | Identities took nearly three times the memory that was counted for them, and the untrimmed log grew with them, for an hour. | an 80-minute `bench` | 8dd4626 |
| state, log | A move loaded, copied and caught up at full speed, and on few cores other cells missed the steady gate. | `bench --scenario concert` | 05dd527 to a8faf65 |
| node | It did not sync the files that it found. After a plain copy it told others that it held logs and checkpoints, which its next power cut could take. | an outside check, on 8 machines | 34140be |
| node | That sync refused to start if a folder could not be listed, as `lost+found` can't where the log has a disk of its own. | rereading 34140be | `TestTheLogMayHaveADiskOfItsOwn` |
| log/shard | A rebuilt region was handed its twin's identities but not its count of clashes, and reported none. | the second check | 0961863 |
| state/checkpoint | A rebuild loaded checkpoints from before its log's start, found them stranded, and loaded those ranges again. | watching a rebuild under load | 1a286e8 |
| state/replica, log/feed | A small node took as much memory in an overload as a large one: 1 GiB of unsaved events, and a buffer for each core. | `bench --scenario paused-owner` | cdd7cfb, 9459e63 |
| log/feed, state/replica | The logs were not kept for a range that was loading. A load of over 40 s was stranded and begun again, so a removal under load might never end. | a 15-minute `concert` at the full load | b62ff96 |
| state/window | A range whose repeats came to more than 2M events in one checkpoint wrote one that passed verification but could never be loaded, and the log was trimmed behind it. | rereading | d1e8286 |
| log/quorum | An operator's word to abandon a node still stood after that node had rejoined. When another then lost its disk, the third elected itself without asking it, and acknowledged events were lost. | simulator, seed 2319 | `TestAnAbandonedReplicaThatHasRejoinedIsWaitedForAgain` |
| state/checkpoint | In a rebuild, a keeper's checkpoint of the old log was too early to replace what the replicas had fetched, yet hid the twin's newer ones from them. The rebuild never ended. | simulator, seeds 633 and 86615 | `TestARebuildPassesOverAKeepersCheckpointOfTheOldLog` |
| cluster/health | A rebuild was started over when one log had opened and another was about to. That one was passed over, and then opened, so no checkpoint of the twin's suited both. Status said to wait, for ever. | simulator, seed 42361 | `TestARebuildThatLeftALogOpenBeginsAgain`; [why so](overrides.md#a-rebuild-that-cannot-end) |
| log/shard | After two rebuilds in quick succession, a late greeting from the first could be adopted. That disowned the second, with any events that it had acknowledged and not yet shipped. | simulator seed 52816, and rereading | 90e402c |
| log/shard | **A lost event.** After [one override had undone another](overrides.md#an-override-that-undoes-another), a resend was acknowledged as a duplicate of an entry that the twin had passed over. | simulator seed 17210 | e8fa5f0, 644b3db |

## Prices

| where | what was wrong | found by | fix |
|---|---|---|---|
| ownership/zone | Each takeover ran the terms ahead of the clock, so a later one by the other region came out lower, and an epoch went back. | simulator | f9f0b1e |
| ownership/lease | After an override, a holder still in the stale table kept a term below one given out in the lost entries. | rereading | 238a74a |
| ownership/lease | A holder asked to yield a range bid for it again at once, kept it and was asked again, so nobody published it for minutes. | simulator, 4 of 3,000 | dd8ac6f |
| ownership/lease | After that fix, a holder that was yielding when its shard changed leader renewed at the old one for ever. | simulator, 1 of 3,000 | 0bfb6ed |
| state/replica | A node that woke from a freeze took its leases back at once, with its own old prices: 5.0, 2.0, 5.0. | chaos, `price_reset` | d04d8b1 |
| state/replica | A first or late step was stamped with its slot's time, so a quote had inputs newer than its `published_ms`. | chaos, `price_inputs` | 6e57d1b |
| pricing/price | A read vouched for 1.0 in a cell whose first events were still waiting to be counted. | chaos, `price_stale` | 8bbc1c2 |
| pricing/price | Once an idle cell was forgotten, every unpriced cell of its range showed a higher version with no publication. | chaos, `price_step`, beside the full load | 9308841 |
| ownership/lease | Two overrides that knew nothing of each other both counted as the first, and shared epochs. | the simulator with one of its rules taken out | d65e7aa |
| state/replica | A standby that was cut off from the log still bid as in step, so on its return it could get the lease up to a second before its prices were started afresh. | rereading 19387cd | a58c78b |
| state/replica | A standby woken from a long freeze was handed a lease while still climbing to the target by itself, so 3.7 fell to 2.5. | chaos, `price_reset` | dd1f39b |
| state/replica | A standby that was frozen while the log stood still woke with old prices that no floor ruled out, so 5.0 fell to 3.7. | chaos seed 2839648188, `price_reset` | 0824cb4 |
| state/replica | When the publisher was dead, a standby that was still catching up got the lease, brought back its price from before the gap, and climbed from there. | rereading, then `TestAStandbyDoesNotBidWhileItCatchesUp` | 1684d5b |
| ownership/lease | A snapshot with a holding but not its session, which no table writes, panicked the node at the next override. | `FuzzTable` | cae0c41 |
| log/feed, state/checkpoint | **Totals lost.** A keeper came back on a disk from before a rebuild. For a moment its log replica told both replicas of a range that their positions were of another log, and each replaced its checkpoint by the keeper's old one. Now a log that ends before a position can't strand it, and a checkpoint isn't given up for an earlier one that nobody runs. Either is enough. | simulator seed 303573, at cae0c41 | `TestAReplicaKeepsItsCheckpointOverAnOlderOneThatNobodyRuns` |
| ownership/lease | A dead holder's last bid still counted as steady, so a zone could move to a region 2 s after its restart. No wrong price was seen. | a check of a changed test | d37626d |
| log/shard | A leader's clock went back for a moment, and commit time waited 2 s before following it forward again. A takeover given in that wait took its term from the old time, below the twin's earlier takeover. | simulator seed 406203, at 419de34 | d7fb33d |
| pricing/price | A quote was kept for every cell that had ever surged. | rereading | 0fd9492 |
| log/shard | A zone handed back after a takeover, or moved soon after a cut, went on from the new owner's own old price: 1.0, then 4.5. | an outside check | a8d71cc |
| state/replica | After a stale majority, a restarted replica published before it had seen what the last owner had: 1.0, then 1.9. | an outside check | a8d71cc |
| state/replica | A step late in a pause of a log left a moving price with that old watermark for a whole second: 2.08 s during an add. That cause is inferred; a test shows the same figure. | an outside check | 04a4bb1 |
| ownership/lease | A range with a new load was released only once every voucher of its shard had run out, and nobody published it meanwhile: 1.09 s in the package's test. | rereading 7cdb16b | `TestANewLoadWaitsForNoOtherRangesVoucher` |
| state/replica | A range that came with a floor beyond its prices was vouched for all the same. The voucher was never sent, but put off the release by up to a second. | rereading 7cdb16b | `TestARangeThatOwesAFloorIsNotVouchedFor` |
| state/replica | Replicas stepped at their own moments, so in a fast swing a planned handover moved a price by up to 1.3. | the second check | 8df3ae6 |
| state/replica | After that fix a node that kept failing took the lease back each time, a deputy that trailed bid for a lease that it couldn't use, and one that took over gave a watermark 2.3 s old. | rereading 8df3ae6 | 2488cae |
| state/replica | A publisher that was short of CPU kept its lease while its multipliers were up to 3.7 s old, beside a standby that was level. | the second check | 9992185 |
| state/replica | With that fix, a move made laggards of healthy nodes, and a multiplier paused for 2.2 s. | a full-size `concert` | 8e850c3 |
| state/replica | **A price went back.** A former holder took the lease again with prices that were still on their way down, after another had started at the targets: 1.6, then 3.6. | chaos seed 2451679832 (`price_reset`) | d1aeeb9, 16a0b70 |
| log/shard | **An epoch went back.** The east took over by the witness and lost every disk, and in the same second the west was told to take over. A term is that second, give or take one for the region, so the later came out lower. Such an order now waits 1.25 s. | simulator seed 5118, at 15a9929 | `TestATakeoverOutranksOneThatTheTwinMadeAMomentBefore` |
| ownership/lease | **An epoch went back.** A holder was suspended, so its uptime stood still, and its clock, an hour ahead, was put right meanwhile. Neither showed that its lease had ended. A lease now also ends when the clock is set back. | simulator seed 36291, at c36c8cf | `TestALeaseEndsIfTheClockIsSetBackDuringASuspension` |
| pricing/publisher | While a newly smoothed price waited for its neighbours, it was called right up to the change of policy. This one had been stopped in mid-climb by a log without a leader, so its watermark was 1.4 s too late. The first fix caused the next row. | chaos seed 425718936, at c36c8cf (`price_stale`) | `TestAPriceClimbsOnAndStaysFreshAsSmoothingComesAndGoes` |
| pricing/publisher | A new holder whose cell waited for its neighbours went back to the watermark of its range's last step, up to 19 s before. | chaos seed 425718936 at 67ab692 (`stale`), and the outside check | `TestAPriceStaysFreshIfSmoothingBeginsAsItsLeaseChangesHands` |
| pricing/publisher | **A wrong price.** That wait ended by the clock, so if a neighbour's holder was late, it counted as 1.0. | chaos on a starved machine, at 4be95cd (`price_inputs`) | `TestTurningSmoothingOnMovesNoPriceWhileItsNeighboursAreLate` |
| pricing/publisher | A cell that kept its old rule announced its target by that rule, so its neighbours' first smoothed price mixed two policies. | rereading b0e8ab3 | `TestAPolicyThatTurnsSmoothingOnMixesInNoTargetOfTheOneBefore` |
| pricing/publisher | A silent cell beside a surge was called right under a new policy for one tick before it moved. | chaos seed 43274, at a9f6a08 (`price_stale`) | `TestASilentCellIsNotCalledRightUnderAPolicyThatWillMoveIt` |
| pricing/publisher | A holder that had just started, and was waiting for its rings, could date a step by its predecessor's watermark, which might be later than its own. | rereading b6e2081 | None: it is a `min` |
| pricing/board | **A wrong smoothed price.** A neighbour's target lapsed by the hearer's clock, though an outage or restarts had kept its range from repeating it. | chaos seed 907071466, at 5648ecc (`price_inputs`, `price_stale`) | `TestANeighboursTargetOutlastsItsSilence` |
| pricing/publisher | **A wrong smoothed price.** A node that slept through a time without smoothing took its rings for complete, though their targets had been withdrawn. | rereading e4e5112 | `TestANodeThatSleptWhileSmoothingWasOffWaitsForItsNeighbours` |
| pricing/publisher | In a cut, a new holder gave out the price that it had inherited for up to a tick, though it was above a cap that was by then 2.2 s old. The answers were partial. It now waits for its first step. | the outside check, seed 836182536, at 6bf8f57 (`cap_in_time`) | `TestANewHolderGivesNoPriceAboveItsCeiling` |
| pricing/publisher | So did a holder that woke from a freeze with its lease still running, up to 2.05 s after the cap. [No holder gives a price above a cap that it knows of now](runs/second-round.md#three-more-fixes). | rereading 09400a9 | d31a061 |
| pricing/history | **A wrong past price.** If a takeover missed a cell's first publication, nothing was restated, so `at_ms` went on giving that one while 1.0 was in force. The history now keeps claims too. | rereading b6e2081 | `TestATakeoverThatMissedACellsFirstPublicationEndsIt` |
| pricing/history | Once a publication and its restatement had expired, `at_ms` gave it under the later owner's epoch and name. Replicas expire at different times, so the regions differed meanwhile. | rereading ccb417e, by a random comparison of two regions | `TestAPublicationThatWasRestatedIsTheSameOnceItHasExpired` |
| log/shard | An override that lost publications and no events left the two histories different, and both regions were called healthy. | rereading ccb417e | `TestPricesThatTheTwinHoldsComeBackAfterAnOverride` |
| pricing/history | After a takeover that had missed a publication, the regions gave the same past price under different epochs, and the taker's was below the missed one. | the outside check, seed 979618222, at 7e10ab8 (`history_at`) | b6e2081 |

## Gateway and client

| where | what was wrong | found by | fix |
|---|---|---|---|
| gateway | A read of many multipliers waited a second for handovers, first in its own region and then in the twin, and gave the cells that it had got first as partial. The first release had this too. It now asks again for those. | chaos seed 3993953755, at ccb417e (`stale`) | `TestWaitingForOneCellMakesNoOtherPartial` |
| gateway | A replica 5 s behind gave its stale answer whenever the fresh one took over 150 ms. | `TestAStaleReplicaYieldsToTheFresher` | ae45a91 |
| gateway | `too_old` became `unavailable` while a hedged append was out, and a hedge that had stored the events could go unnoticed. | `TestRefusalsOfSeveralShardsMakeOneTruthfulAnswer` | 68b2ce8 |
| gateway | Behind a slow leader, a send went to both followers every 100 ms; and shared reads fell back to single calls once a node took 300 ms. | rereading | 1ce0406 |
| gateway | On a node without tokens, any web page could post events or a takeover. | rereading | 312a913 |
| gateway | On nodes short of CPU, requests in search of a leader kept one from being elected, for as long as clients kept coming. | an outside check | 50b4754 |
| gateway | A stream that had lost a publisher made up for it with reads. A read's watermark says that the value is still right, so a fresh price appeared with a later watermark than its demand and supply had. | chaos seed 864176399 (`price_inputs`) | 7cc6c30 |
| gateway | A frozen replica used up 250 of the 600 ms after which the twin is taken to be cut off, so a slow second replica made a read `not_owner`. | `TestAMultiplierReadWaitsWhileItsLeaseMoves`, once, under `-race` on busy cores | 13b3d1e mended only the first lap; 88aa684 |
| gateway | A node that was itself paused or short of CPU counted that time as the twin's silence, and said `not_owner` with the link up. | the same test, in 5 of 48 runs under `-race`, eight at once | a843da4 |
| gateway, log/shard | An overload fed itself, as retries and handlers starved Raft, and never ended. | `bench --steps` on two cores | e015e2b |
| gateway | A node started on an empty disk with other `--products` called a declared product `invalid`, in the moment before it was refused. Until it has joined, it now judges nothing. | chaos seed 3893908031, at c36c8cf (`admission`) | `TestANodeThatHasNotJoinedCallsNothingInvalid` |
| client | Small requests slipped through its window, so retries piled up by the thousand. | `bench --steps` on two cores | 7a1d0c5 |
| client | It let its whole buffer out at once, and under overload the timed-out copies stopped the cluster for good. | `bench --steps` on two cores | 7ecb63d |
| client | A call that stalled for 10 s before it asked its first node returned no answer and no error, and the caller crashed. | `bench`, among 200 starved processes | af77674 |
| client | A call whose context had already ended returned a nil `*Error`, and the caller crashed. | `bench` on separate machines | 06b7aa7 |
| client | Each cell of a failed shared read was asked for alone, on a new connection: 17,000 from one sender. | `bench` on separate machines | 8972978 |
| client | After a failover, the writes that tried the way home filled the window, and little else left. | a full-size power cut | 84ec7d6 |
| console | A click that took over 250 ms picked no cell, and without a GPU the press alone could take that. | `TestConsoleOfTheDemo`, on busy cores | 7b7876a |
| gateway | A subscriber that read under about 50 KB a second was dropped as if it had stopped: the kernel held 4 MiB of its stream, and no write returned within the deadline. Slow subscribers were also dropped once a million cells waited for them. | the second check; then `ss -tm`, and rereading | 34ee435 |
| platform/mesh | A message of a type that only a newer node knows closed the connection, and lost those behind it. | rereading | abaf525 |
| gateway, client, node | A restarted region spent more CPU on refusing reads and their retries than on loading, which on two cores had one thread. It could take over 60 s. | the second check | e4a6708, 1a286e8 |
| gateway | A replica that had stopped for a full disk answered `disk_full`, and the send went no further, though the other two had a leader. `chaos` didn't see it, as it judges no pause during such a fault. | the second check, by a pause in its record | 8ed78ae |
| gateway, client | A past window of a cell with 29M riders takes 2.5 s to recount. Each layer hedged that with more recounts, and gave up when one of those was refused, so no answer came for minutes. | the final reads of a 10-minute `concert` | de99800 |
| gateway | In a region that had restarted in a cut, a read of a multiplier that nobody could publish had reads of that range's windows refused too. | the second check | 4affaac |

## Control plane

| where | what was wrong | found by | fix |
|---|---|---|---|
| cluster/coordinator | The embedded etcd refused `--etcd-listen :PORT`, so no region formed. | the first run on separate machines | cc94065 |
| cluster/coordinator | With every coordinator dead, nodes sought a planner at random, and connections grew as nodes squared. | `BenchmarkRegionOf500` | 0c126a9 |
| cluster/coordinator | A wiped node that was its own only seed founded an etcd and drew others out of theirs: 10.8 s without a planner. | the log of `TestEachNodeCanLoseItsDisk` | 1a2ebb9 |
| node | SIGTERM gave up after 4 s, but a restarted standby takes a lease only after 10, so a rolling restart stopped nodes that still published. | `TestARollingRestartHandsEverythingOver` | 905e7b9 |
| node | It ran itself again from any thread, which dropped its parent-death signal, so nodes outlived a killed `cluster up`. | `TestClusterCommands` | 6fff318 |
| operator | `cluster add` waited for ever for nodes that a large region keeps for logs only. | growing a region from 3 to 100 | 905e7b9 |
| cluster/planner | A hot range's node stopped shedding inside the dead band. The test's background rate had been lowered to pass. | a check of the changed test | ec1d5a4 |
| cluster/planner | A move could finish on a report seven reports old, and the loosened model passed even without the age check. | mutating the planner | 4cbff6a |
| cluster/planner | After a return to an old plan, the replica with the best log was not in it, so an override never reached it. | simulator, 1 of 3,000 | d0733f8 |
| cluster/health | Status offered `region abandon` for nodes that were up, and blamed the link when a log only waited for a replica. | an outside check | 79ceafc |
| cluster/registry | When etcd gave up while applying an entry, the next entry ended the node's process. | chaos, `damaged_etcd` | e81b42b |
| cluster/registry | A leader of etcd sent its damaged database to a joining member, and that node's process ended. | chaos, `damaged_etcd`, with frequent snapshots | be32836 |
| cluster/registry | On a full disk etcd's start never returned, and kept its port. The other nodes deferred to that one, so the region had no planner even once there was room. | chaos seed 540975247, `full_etcd` | 044e3ba |
| cluster/coordinator | A node that founds a generation takes the plan with the highest version, even one from a disk of the region's life before a rebuild. A removed node is then a member again, and down for good. | chaos seed 540975247, at 044e3ba (`stuck`) | 35573ca |
| cluster/coordinator | A founder on a disk from before a rebuild still took its old plan if only nodes that it had never known were up: their calls made its majority, and it never asked them. | rereading 35573ca | 036744c |
| log/feed | Each node that took ranges in had every log's follower unpack many seconds of its whole log, so moves under a heavy load aged the watermark to 5 s. | 100 machines at 12M events a second | c92d382 |
| cluster/planner | Ratings followed neighbours that came and went, so moves never ended. In the model, 50 machines of which 10 changed speed at random every 30 s made 660 copies in 15 minutes, after the first 5; now 79. | rereading c92d382 | `TestMachinesThatAreSlowByTurnsComeToRest` |
| planner, state/replica | In a rebuild, standbys gave way to live work while the logs waited for them, so under load it took many minutes. | the second check | 1a286e8 |
| planner, state/replica | After a region's restart, the ranges of one slow node waited for all of another's standbys to load: 69 s. | the second check | 30a9179 |
| planner, state/checkpoint | A restarted node was taken to serve its ranges until it had verified its checkpoints. | rereading | 1a286e8 |
| planner | A drain made the machines of a four-node region look slow, and ranges moved in the middle of it. | `bench --scenario long-cut` on separate machines | 43e9c38 |

## Harnesses

| where | what was wrong | found by | fix |
|---|---|---|---|
| harness/sim | Once identities came in blocks of 8,192, no seed sealed or forgot one. Two planted bugs, that one and an early handover, went uncaught in 1,000 seeds. | the planted bugs | 68a15d0, 9d6bd79 |
| harness/local | `cluster up` could not resume once a node had been drained, and `--nodes 1` or `2` waited for ever. | running the commands | 643d833 |
| harness/local | `cluster up` straight after a kill found a port still held by the dead node's etcd process. | `make race` | it waits for the port |
| harness/chaos | Dials to a node that was frozen for 100 s piled up until the checker had no files left, and could not undo its faults. The first fix was to its own dials, and the seed failed again: the link between the regions made more. | chaos seed 4121505647 | 4527c0a, 3c677b2 |
| harness/bench | The fill never ended if acks took over 50 ms. | `bench --scenario concert` | 5868bb2 |
| harness/bench | Two seconds without an answer ended a drain, so one of 200 s was reported as 107. | a full-size long cut | 8961142 |
| harness/chaos | `price_reset` let an old watermark excuse an old price, and saw neither of those. | an outside check | a8d71cc |
| harness/sim | In one script the simulated operator could wipe the region while the script waited for its leader. | a shifted seed | a8d71cc |
| gateway's tests | The fake state ended a request's turn from another goroutine, which is a data race. Many tests took a busy machine for a cut or an overload. | CI, and eight copies at once under `-race` | ef5984d, 01f2d17, e73bac9 |
| client's tests | A fake node of another test could take a killed one's port, and answer for it. | twelve copies at once | 45512b1 |
| client's tests | The hedges' tests passed with no hedging, or with no hedges earned back: after 10 s a race gives up on a frozen node anyway. | planting both | each read now has 9 s |

## Found just after 263c8dce

43efeeb6 has the work that followed 263c8dce, as one commit, since only its tree was kept. So the journal names some commits of that work which the history lacks, such as 6dc3156d.
It was sorted by file. Three changes for speed went to [a patch](patches/prefetch-and-fixed-headers.patch). [The sorting of connections](connection-triage.md) stays, as part of FLOOD-8's fix: it changes who waits.
The scripts of REC-11, REC-17, REC-20, PROM-103, LOG-101 and LEAD-101 hold with that work, in one run each.

Of its ten failing seeds, 1013006231, 1512003311 and 513009294 are mended. 1513007445 and 521000017 pass with no fix, so their causes remain.
Two that were untraced are stuck in an added log. In 1513015790 one replica reports lost entries and another is empty, as in 513009214. In 513013785 the east's log has paired, and the west's replicas are empty and never elect a leader.

| bug | | state |
|---|---|---|
| [FLOOD-10](bugs/FLOOD-10-an-ordinary-client-is-refused.md) | An ordinary client's reads are refused beside a greedy one | Open |
| [FLOOD-11](bugs/FLOOD-11-reads-cost-a-busy-cpu-its-intake.md) | A flood of reads costs nodes that share a busy CPU their intake | Open |
| [FLOOD-12](bugs/FLOOD-12-a-stall-passes-slowly.md) | The backlog of a stall is taken at less than the capacity | Open |
| [FLOOD-13](bugs/FLOOD-13-a-sudden-load-on-small-machines.md) | 24 one-core machines take a sudden load slowly, and less of a double one | Open |
| [FLOOD-8](bugs/FLOOD-8-a-crash-in-a-flood.md) | A region that crashes in a flood pauses for over 5 s | Open |
| [FLOOD-9](bugs/FLOOD-9-refusals-take-what-reads-had.md) | Refusing HTTP/1.1 reads takes the CPU that answers had, and then that of events | Open |
| [JUDGE-11](bugs/JUDGE-11-a-spell-noted-late.md) | A spell of wrong clocks was noted late | Fixed |
| [JUDGE-12](bugs/JUDGE-12-no-wipe-beside-an-overridden-twin.md) | The simulated operator wipes no region beside a twin that was overridden | Fixed |
| [JUDGE-13](bugs/JUDGE-13-a-lost-order-to-start-over.md) | The simulated operator takes a region for emptied that never was | Fixed |
| [JUDGE-14](bugs/JUDGE-14-old-disks-resumed-under-a-slow-leader.md) | Old disks were resumed under a slow leader | Fixed |
| [JUDGE-15](bugs/JUDGE-15-the-total-is-not-set-again.md) | The simulated operator doesn't set the total of logs again | Fixed |
| [JUDGE-16](bugs/JUDGE-16-recovery-is-timed-during-an-outage.md) | A recovery overran its limit, half of which nodes were kept down for | Fixed later, in the judge |
| [JUDGE-17](bugs/JUDGE-17-the-fill-of-one-source-never-ends.md) | The benchmark's fill doesn't end with one large source | Fixed |
| [JUDGE-18](bugs/JUDGE-18-two-histories-left-unsettled.md) | The simulated operator leaves two histories unsettled | Fixed later |
| [JUDGE-19](bugs/JUDGE-19-a-duplicate-acknowledged-in-a-gap.md) | A read lacks a duplicate that was acknowledged in its gap | Fixed later, in the judge |
| [LOG-44](bugs/LOG-44-accepted-copies-count-twice-in-silence.md) | Accepted copies could count twice, and no read said so | Fixed |
| [LOG-45](bugs/LOG-45-a-cursor-of-a-wrong-time-skips.md) | A cursor of a wrong time can skip publications | Fixed |
| [LOG-50](bugs/LOG-50-a-watermark-of-zero-in-a-cut.md) | A log that is counted with nothing merged leaves a watermark of zero | Fixed |
| [LOG-51](bugs/LOG-51-a-forgotten-copy-behind-another-history.md) | a range stayed down behind checkpoints of another history | Fixed |
| [LOG-52](bugs/LOG-52-a-checkpoint-of-logs-that-a-restore-took-back.md) | A rebuild waits for a checkpoint of logs that a restore took back | Fixed |
| [LOG-55](bugs/LOG-55-an-added-logs-founder-stays-astray.md) | A founder of an added log stays astray | Fixed |
| [LOG-56](bugs/LOG-56-a-rebuild-beside-two-histories.md) | A rebuild beside two histories stops the region | Fixed |
| [LOG-57](bugs/LOG-57-keepers-copy-another-historys-checkpoint.md) | Keepers copy a checkpoint of another history over their own | Open |
| [LOG-58](bugs/LOG-58-a-later-unopened-stray-waits.md) | A later stray of an added log waits, though it never opened | Open |
| [PRICE-30](bugs/PRICE-30-a-tail-from-before-a-restore-lacks-its-names.md) | a tail from before a restore didn't know its own names | Fixed |
| [PRICE-35](bugs/PRICE-35-slow-disks-make-answers-partial.md) | Slow disks on every node make moving prices wait, and answers partial | Open |
| [PRICE-36](bugs/PRICE-36-partial-in-calm-on-360-machines.md) | On 360 machines, one multiplier in 800 was partial | Open |
| [PRICE-39](bugs/PRICE-39-a-tail-meets-a-declaration-under-way.md) | a returning tail met a declaration that was under way | Fixed |
| [PRICE-40](bugs/PRICE-40-a-slow-override-hides-lost-prices.md) | an override under a slow clock hid a loss of prices | Fixed |
| [PRICE-41](bugs/PRICE-41-a-replica-skips-a-slow-resume.md) | a replica skipped the prices of a log that was resumed under slow clocks | Fixed |
| [PROM-30](bugs/PROM-30-the-feed-keeps-entries-of-a-lost-history.md) | The feed keeps entries of a history that has lost | Fixed |
| [PROM-31](bugs/PROM-31-a-stream-goes-on-in-another-history.md) | A stream goes on in another history | Fixed |
| [PROM-32](bugs/PROM-32-a-holder-trusts-a-dormant-logs-time.md) | A holder trusts a dormant log's time | Fixed |
| [ROW-27](bugs/ROW-27-stalls-in-calm.md) | Acks of seconds at the full load, with nothing broken | Open |
| [STATE-46](bugs/STATE-46-no-node-has-cpu-to-count.md) | Watermarks age while every node is short of CPU | Open |
| [STATE-47](bugs/STATE-47-a-busy-region-catches-up-slowly.md) | A busy region that was down catches up slowly, or not at all | Open |
| [STATE-48](bugs/STATE-48-dozens-of-nodes-at-once.md) | Dozens of nodes that join three busy ones pause acks and prices | Open |
| [STATE-49](bugs/STATE-49-a-tail-crashes-a-node-without-a-plan.md) | Another node's tail crashed a node that had no plan | Fixed |
