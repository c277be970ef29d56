# Changes that are not applied

Each is a patch for `git apply`, on its base commit. All are trials, and many no longer fit the present code.

| patch | base | what it does | its entry |
|---|---|---|---|
| [short-time-slices](short-time-slices.patch) | 3cff4662 | Asks Linux for time slices of 300 µs. It showed no gain | [drain-speed](../drain-speed.md#nine-tenths-and-yielding) |
| [paced-gather-trial](../paced-gather-trial.patch) | 3cff4662 | Spaces the Go client's shared reads by how long a node takes over them | [large-regions](../large-regions.md) |
| [two-way-mesh-trial](../two-way-mesh-trial.patch) | 864494ce | Two nodes of a region share one connection. That saved packets, and no CPU that showed | [large-regions](../large-regions.md) |
| [plain-clients-streams](../plain-clients-streams.patch) | a4a4737d | The Go client uses gRPC streams in place of `express` | [plain-clients](../plain-clients.md) |
| [kafka-streams-trial](../kafka-streams-trial.patch) | a85d0068 | The Kafka source sends on one public stream | [one-way-in](../one-way-in.md) |
| [one-way-in-trial](../one-way-in-trial.patch) | 4df12493 | The switches and commands behind that entry's runs | [one-way-in](../one-way-in.md) |
| [LOG-35](../bugs/LOG-35-twin-holds-its-watermark.patch) | 49e901c7 | A twin that hears both sides of an abandon holds its watermark | [LOG-35](../bugs/LOG-35-two-logs-before-they-meet.md) |
| [SEC-11](../bugs/SEC-11-two-clients-hoard-cells.patch) | 49e901c7 | Refuses all new events of a client that holds too many cells | [SEC-11](../bugs/SEC-11-two-clients-hoard-cells.md) |
| [STATE-18](../bugs/STATE-18-later-disk-that-started-over.patch) | 49e901c7 | Counts an unapplied entry only if most replicas' logs reach it | [STATE-18](../bugs/STATE-18-later-disk-wins-a-restored-log.md) |
| [stop-reads](../runs/results/full-load/stop-reads.patch) | 66ec984a | Lets the benchmark end its reads in the middle of a run | [full-windows](../runs/full-windows.md) |
| [quieter-client](quieter-client.patch) | 496acaca | The Go client sends a starved node fewer pings and calls. Intake showed no gain | [one-cpu-floods](../one-cpu-floods.md) |
| [branchless-extras](branchless-extras.patch) | fc34cdbf | A read skips over a layer's extras without a branch. It gains about 0.2% of all CPU | [remaining-misses](../remaining-misses.md) |
| [short-refusal-queue](short-refusal-queue.patch) | 5cb5db7c | Refusals wait less for their budget while connections grow. All three runs were worse | [connection-triage](../connection-triage.md#not-taken) |
| [prefetch-and-fixed-headers](prefetch-and-fixed-headers.patch) | 263c8dce | Prefetches the look-up of known cells and a read's sheets, and formats fixed headers once. No gain showed at the full load | [cell-sets-prefetch](../cell-sets-prefetch.md), [remaining-misses](../remaining-misses.md), [plain-clients-threads](../plain-clients-threads.md) |
| [REC-51-ask-another-clock](REC-51-ask-another-clock.patch) | d7c1b16d | Reads of windows ask another node's clock. It fails one of the gateway's tests, and costs a small cluster 20 to 47% more CPU | [REC-51](../bugs/REC-51-a-paused-node-calls-old-windows-whole.md) |
| [ORD-1953](ORD-1953-a-deaf-log-binds-itself-again.patch) | 0caaa5be | A log that goes deaf withdraws its request for an exemption. That works only in the simulator | [ORD-1953](../bugs/ORD-1953-a-deaf-region-gets-no-takeover.md) |
| [twin-survey-sample](twin-survey-sample.patch) | cdbf3203 | The budgets survey an eighth of a busy twin's events while room is ample. It saves 1% of all CPU, and overstates what a client holds by a third | [wasted-work](../wasted-work.md#sampling-the-twins-events) |
| [frames-in-own-memory](frames-in-own-memory.patch) | cdbf3203 | A long message points into its frame, and is not copied out of it. No gain showed in a cluster | [wasted-work](../wasted-work.md#copies-of-entries) |
| [poll-busy-sockets](poll-busy-sockets.patch) | 1cce4d20 | Every socket is read on a timer. It is only a trial, and saved a fifth with two threads and nothing with one | [grpc-transport](../grpc-transport.md#what-gained-nothing) |
| [read-on-the-beat](read-on-the-beat.patch) | f9e3b135 | A stream whose reads join batches is read just before each batch. No gain showed | [grpc-transport](../grpc-transport.md#what-gained-nothing) |
| [gateway-hedges-to-the-twin](gateway-hedges-to-the-twin.patch) | 3039a7c0 | A gateway asks the twin for a publisher that is late but answers probes. Wide reads' p99 was 1,075, 954 and 518 ms with it, and 382, 960 and 646 without | [one-slow-node](../one-slow-node.md#reads-from-the-other-region) |
| [intake-by-the-broad-lag](intake-by-the-broad-lag.patch) | e3e845fb | From 12 nodes, one lagging range no longer holds intake back. It took more events, but the slow ranges never caught up | [96 machines](../runs/96-machines-at-version-6.md#what-was-tried-and-failed) |
| [ranges-on-log-followers](ranges-on-log-followers.patch) | 720c5405 | Switches for the cost of logs in placement, and for waking late standbys. Acks got far slower | [96 machines](../runs/96-machines-at-version-6.md#what-was-tried-and-failed) |
