# Journal

Why each part is as it is: the problem, the options with their numbers, and the wrong guesses.
[ARCHITECTURE.md](../ARCHITECTURE.md) says what the parts are.

| | the question |
|---|---|
| **Version 6** | |
| [policy-set](policy-set.md) | What `policy set` may change |
| [everyday-faults](everyday-faults.md) | Stalled logs, bad certificates, planned stops, proxies and the console |
| [repeated-records](repeated-records.md) | How `send` finds that a changed file has records which were sent |
| [old-programs](old-programs.md) | How nodes tell programs before version 5 from other senders, and where their stored names end |
| [a-watermark-that-fell](runs/a-watermark-that-fell.md) | Why a watermark once fell by 10.9 s |
| [tests-without-chance](tests-without-chance.md) | Deadlines, fixed seeds, and limits in place of marks that couldn't fail |
| [topics-by-offset](topics-by-offset.md) | Why the Kafka source stops at a mirror, a second prefix, compaction and version 4's defaults |
| [one-dialer](one-dialer.md) | Names, stale addresses, nodes that take no new connections, and when status advises a drastic step |
| [gate-and-search](gate-and-search.md) | A gate with no fresh randomness, and a search for new bugs |
| [first-checks-of-version-6](runs/first-checks-of-version-6.md) | What the outside check found in the first fixes |
| [benchmark-gates](benchmark-gates.md) | How the benchmark imitates slow hosts and floods, and adds cities above scale 1 |
| [first-search](runs/first-search.md) | What the first run of `scripts/search` found |
| [edge-servers](edge-servers.md) | Which gRPC and HTTP servers the edge should use |
| [wasted-work](wasted-work.md) | What the scrub, the survey of the twin's events and copies of entries cost |
| [drain-by-the-median](drain-by-the-median.md) | Why one full node no longer sets the pace of a restarted region, and what still bounds a drain |
| [sealing-once](sealing-once.md) | Why a load seals each second once, and what a restart still costs |
| [drain-limits](drain-limits.md) | Why a drain held up acks and left cores idle, and what stands between it and a minute |
| [fixed-shares](fixed-shares.md) | Fixed shares of CPU for reads, in place of a search by delay |
| [edge](edge.md) | The read port, batches of single reads, and `twinsurge edge` |
| [grpc-transport](grpc-transport.md) | gRPC on grpc-go's transport, with the same handlers |
| [plain-clients-at-version-6](runs/plain-clients-at-version-6.md) | The full load by HTTP, gRPC and the Go client, beside 9e3ba8e0 |
| [one-slow-node](one-slow-node.md) | Limits by node, extra pulls, and reads from the twin |
| [growth](growth.md) | Why dozens of new nodes paused three busy ones |
| [96-machines-at-version-6](runs/96-machines-at-version-6.md) | Why 96 machines miss the large gate, and two cures that failed |
| [identities-by-id](identities-by-id.md) | What a source for each record costs the nodes and the Kafka source |
| [price-lists-and-labels](price-lists-and-labels.md) | Hundredths, floors and labels |
| [area-windows](area-windows.md) | How an area's windows are listed, and many cells recounted in one pass |
| [stopped-feeds](stopped-feeds.md) | How a feed that has stopped is noticed |
| [audit-trail](audit-trail.md) | Where the audit line is written, and what happens in a flood |
| [second-checks-of-version-6](runs/second-checks-of-version-6.md) | The outside check of hundredths, labels, edges, files and the upgrade |
| **The log** | |
| [log](log.md) | Which engine replicates it, and why it has segment files of its own |
| [shared-beat](shared-beat.md) | What a node's logs share, how an idle log slows down, and what an extra shard costs |
| [log-syncs](log-syncs.md) | What syncs, messages and ticks cost, and how a segment is reused safely |
| [restart-rule](restart-rule.md) | How a replica returns on an old disk and loses nothing, and the flaws that modelling found |
| [marks](marks.md) | How a crashed replica proves by its machine's memory that its disk is the latest |
| [lives](lives.md) | Why a restarted log acknowledges nothing until its twin admits it, and which repairs that replaced |
| [log-stages](log-stages.md) | How the leader was split into stages, and shown to behave as before |
| [undeclared-losses](undeclared-losses.md) | Which losses could be seen and had no gap, and what the Kafka sink does about one |
| [scrubbing](scrubbing.md) | How damage to a log is found and mended |
| [event-digests](event-digests.md) | Where the digest of every event is kept |
| [handing-over](handing-over.md) | A design, not built: what a disk must hand over before it gives anything up |
| [identity](identity.md) | What is remembered so that an event counts once |
| [watermarks](watermarks.md) | Why commit time is both the position and the watermark |
| [backlog](backlog.md) | Whether to drain a cut by replay, by pieces or own cells first, and how fast |
| [drain-speed](drain-speed.md) | What a backlog's event costs, why replay misses a minute, and what sealed layers would need |
| [changing-leader](changing-leader.md) | Why a rescale paused on real machines and not on one |
| **State and prices** | |
| [state-layout](state-layout.md) | How exact windows are laid out in memory, and what that costs |
| [packing](packing.md) | How the state was halved |
| [passive-standby](passive-standby.md) | Why a busy range's standby follows checkpoints, and neither counts nor is cold |
| [layers](layers.md) | How the windows became lists, layers and open intervals, and why the checkpoint is not the state |
| [memory-and-disk](memory-and-disk.md) | Where the full load's bytes were: a packed roster, and packs for transient pieces |
| [formats-for-signals-and-parents](formats-for-signals-and-parents.md) | Where signals, live products and parent cells will go in the stored bytes |
| [cost-of-an-event](cost-of-an-event.md) | What was taken off the CPU for each event, and why the target is still missed |
| [cost-of-prices](cost-of-prices.md) | How the history of prices was halved, and what pricing and loading prices still cost |
| [past-seconds](past-seconds.md) | Whether past seconds go in Pebble or in immutable pieces |
| [checkpoints](checkpoints.md) | How a checkpoint gets to three slow disks, and stays there |
| [ownership](ownership.md) | Why leases live in the log and not in etcd, and how a new owner carries on from the last |
| [prices-in-the-log](prices-in-the-log.md) | Why a price is committed before it is served, and what that replaced |
| [quorum-reads](quorum-reads.md) | How all of a node's price reads share one round, and what each part gained |
| [streams-are-confirmed](streams-are-confirmed.md) | Why each line of a stream waits for its owner, and what that costs |
| [dates-after-commits](dates-after-commits.md) | Why a price is dated after its commit, and what `as_of_ms` is |
| [areas](areas.md) | How a read vouches for the cells that it leaves out, and where a mirror's watermark comes from |
| [area-omissions](area-omissions.md) | Why areas seemed to lack cells under slow clocks, and how they did lack them at a handover |
| [restores-and-epochs](restores-and-epochs.md) | Why prices wait for the clock after a restore, and what old disks still need |
| [terms](terms.md) | Why epochs rise by counters, and what no rule can put in order |
| [witness](witness.md) | How a region takes over with no operator, by leave of a process with no disk |
| **The cluster** | |
| [control-plane](control-plane.md) | How little etcd can be trusted with |
| [versions](versions.md) | How a node tells an unknown format from damage, and when a new one may be written |
| [founding](founding.md) | Why only an operator founds a cluster |
| [upgrades](upgrades.md) | Why an upgrade goes a region at a time |
| [placement](placement.md) | How one function places 3 nodes or 500 |
| [window-of-moves](window-of-moves.md) | Why a lost domain starts few moves, and what made its return dear |
| [rush-and-plain-reads](rush-and-plain-reads.md) | Why the Go client collapsed in the rush, and why plain clients still miss their target |
| [reads-at-scale](reads-at-scale.md) | How many nodes read the caps without crowding one log, and why a wide read is finished or not begun |
| [large-regions](large-regions.md) | What the throttles make of one late machine among dozens, and how wide reads share calls |
| [catching-up](catching-up.md) | What a replay and a backlog are guaranteed, and what a partitioned domain still cost |
| [reads-at-rest](reads-at-rest.md) | Why leases kept moving under a steady load of reads |
| [failover](failover.md) | What held up a whole region's reads when one node died, and what a takeover costs |
| [probation](probation.md) | How a slow node is told from an overload, and loses its duties with nothing copied |
| [blast-radius](blast-radius.md) | How few machines it takes to stop a log, and why a very large region has five replicas |
| [neighbours](neighbours.md) | Why a range is the hash of a parent cell, and the skew that this costs |
| [outgrowing](outgrowing.md) | What limits a cluster that grew from the defaults, and each kind of message from 12 nodes to 500 |
| [adding-logs](adding-logs.md) | How logs are added to a running cluster with no identity moved, and who can use them |
| [hot-cell](hot-cell.md) | Why 359 machines gave out with idle cores, and what a large cluster costs |
| [giving-way](giving-way.md) | How a move stays beneath live traffic, and what that costs |
| [beside-live-traffic](beside-live-traffic.md) | What a restart, a drain and a move still took from live traffic, and why |
| [moves](moves.md) | Why a move has no fixed pace, where a restart's time goes, and why a standby counts every event |
| [fan-out](fan-out.md) | How hundreds of nodes read every shard, and what limits one shard |
| [compare](compare.md) | How to compare the regions without stopping traffic |
| [overrides](overrides.md) | How the regions come to agree after `region abandon`, and how they know all the time whether they do |
| [operating](operating.md) | What a rolling restart costs; how the console and the Kafka connectors were chosen |
| **Requests** | |
| [api-transport](api-transport.md) | What a request costs, and what carries it |
| [one-way-in](one-way-in.md) | What plain clients and an idle cluster cost; one failover engine; which tricks still show |
| [plain-clients](plain-clients.md) | Holding plain clients' writes for the beat, and what their reads cost |
| [addressed-calls](addressed-calls.md) | How a call names its cluster, and how a caller learns that name |
| [plain-clients-threads](plain-clients-threads.md) | The roofline for HTTP and gRPC, and what fewer threads, stricter beats and fixed headers save |
| [one-address](one-address.md) | How commands and clients work through a port forward or a load balancer |
| [read-tail](read-tail.md) | Where a slow read spends its time on shared machines, and what shortens it |
| [deputy](deputy.md) | How a standby gives out multipliers without putting reads out of order, and takes over without moving one. Replaced by prices in the log |
| [laggards](laggards.md) | How a publisher that is short of CPU loses its prices, though it can't tell that it is. Replaced likewise |
| [slow-subscribers](slow-subscribers.md) | Why a stream that was being read looked stopped, and what being behind costs |
| [client-overload](client-overload.md) | Why an overload waits in the client |
| [input](input.md) | Why missing and unknown fields are refused, how mappings work, and how window counts pass 32 bits |
| [files](files.md) | How files are read as they are really saved, without changing what an identity holds |
| [kafka-positions](kafka-positions.md) | What a source's offsets say, and how a topic changes its identities |
| [readings](readings.md) | How a mended reading of records renames nothing that version 4 stored |
| [sink-by-topic](sink-by-topic.md) | Why the sink compares the history with its topic at each start |
| [connector-tests](connector-tests.md) | The connectors' tests that version 5 changed |
| [mirrors](mirrors.md) | Why a second identity is refused by default, in place of sampling records, and what can't be seen |
| [topics](topics.md) | How Avro, Protobuf and a registry are read; identities from fields; what a record costs |
| [backtest](backtest.md) | What stands in for the cluster, how cores share the work, and where the time goes |
| [kafka-identity](kafka-identity.md) | What names a Kafka record, and how an upgrade keeps the earlier names |
| [overload](overload.md) | How the nodes refuse before it is too late, and before a flood outruns the twin |
| [admission](admission.md) | Fair shares: why the client that asks too much is the one refused |
| [shedding](shedding.md) | One signal of overload, and why reads are paced before intake is |
| [read-limit](read-limit.md) | A limit on reads that follows the delay within milliseconds, above a floor that no neighbour lowers |
| [connection-triage](connection-triage.md) | Why acks paused for 10 s after a crash in a flood, and how senders now connect ahead of readers |
| [one-cpu-floods](one-cpu-floods.md) | Whether the Go client is why nine nodes on one CPU lose intake to reads, and a quieter client that was not taken |
| [staying-overloaded](staying-overloaded.md) | Why a rush, a returning domain and retries over HTTP kept a cluster or its client overloaded |
| [cheap-refusals](cheap-refusals.md) | Refusing below `net/http`, and why an overloaded node accepts connections slowly |
| [budgets](budgets.md) | Who is refused when memory or disk runs short, and how a leader knows that a cell is new |
| [cell-sets-prefetch](cell-sets-prefetch.md) | Why that look-up was the dearest function at the full load, and what halved it |
| [remaining-misses](remaining-misses.md) | What is left for local changes at the full load, and why prefetching won't reach the target |
| [recovery](recovery.md) | Why a restart, a rebuild and a change of leader were slow under load, and what a node syncs as it starts |
| [history](history.md) | Where every publication is kept, and what that costs |
| [settings](settings.md) | Where a cluster keeps its settings, its policy and its caps |
| [policy-archive](policy-archive.md) | How the policies and caps that prices name are kept |
| [targets](targets.md) | How a rule's own formula and its deadband are bounded and kept current |
| [tidying](tidying.md) | Which timings are derived from the promises and which are not, and the words that were replaced |
| [free-drivers](free-drivers.md) | How a count that can fall is exact in any order, and what it costs |
| [signals](signals.md) | How a signal reuses the windows, and what its events cost |
| [moving-zones](moving-zones.md) | Why a zone's move is recorded in the catalog |
| [guards](guards.md) | How an order is tied to the state that it was given against, and why none goes past the witness |
| [declaring](declaring.md) | How the regions agree on signals, products and settings while they run |
| [products](products.md) | Where a product rides, so that only the edge knows of it |
| [smoothing](smoothing.md) | How a cell learns its neighbours' targets, and where a publication's inputs are kept |
| [city-policy](city-policy.md) | How the recommended policy was chosen, and what it can't do |
| **Checking and measuring** | |
| [simulation](simulation.md) | How the real protocol code runs from a seed |
| [checking-recovery](checking-recovery.md) | The model of all the rules of recovery, the simulator's excuses, and the scripts that were replaced |
| [log-tests](log-tests.md) | Each test of the log that dormancy outdated, and its replacement |
| [replaced-tests](replaced-tests.md) | Whether those replacements are as strict, and the two faults that they had hidden |
| [chaos](chaos.md) | How every read is judged from outside while nodes fail, and whether each change to a check left it as strict |
| [outside-check](outside-check.md) | What a check written from the documents alone found, on separate machines |
| [excuses](excuses.md) | Which of the judges' excuses are wider than the documents allow, and which scenarios chaos could take over |
| [bugs](bugs.md) | Each bug in committed code, the check that found it, and its fix |
| [bugs/](bugs/README.md) | The bugs found since 03d6772, fixed or open, and how an open one's test is marked |
| [benchmark](benchmark.md) | How the benchmark knows the right answer |
| [baseline](baseline.md) | The first commit that did the whole job, and its figures |
| [wake-ups](wake-ups.md) | Why the cost was in waking threads, and how it was cut |
| [link](link.md) | How one machine gets an 80 ms link that can be cut |
| **Runs** | |
| [faults](runs/faults.md) | Every long fault run, and what it found |
| [second-round](runs/second-round.md) | The simulator, chaos and the gates, after prices went into the log |
| [witness](runs/witness.md) | Chaos and the outside check with a witness, and two bugs that were not its own |
| [promises](runs/promises.md) | The verdict on each promise, after the first fixes |
| [promises-again](runs/promises-again.md) | Part of that check again, after the mends that followed it |
| [promises-third](runs/promises-third.md) | The verdict on each promise, after the second round of fixes |
| [promises-fourth](runs/promises-fourth.md) | The verdict on each promise, after the third round of fixes |
| [promises-fifth](runs/promises-fifth.md) | The verdict on each promise, after the fourth round of fixes |
| [promises-sixth](runs/promises-sixth.md) | The verdict on each promise, after quorum reads, shedding, reused segments and areas |
| [promises-seventh](runs/promises-seventh.md) | The verdict on each promise, with passive standbys, signals and live changes |
| [promises-eighth](runs/promises-eighth.md) | The verdict on each promise, with added logs, digests and the new admission control |
| [long-checks](runs/long-checks.md) | 53,500 seeds and the hours of chaos, with each failure |
| [promises-tenth](runs/promises-tenth.md) | The verdict on each promise at 43efeeb6, with gaps judged |
| [orders](runs/orders.md) | The scripts of the bugs of orders, and a load through a cut and a takeover |
| [checks-of-version-5](runs/checks-of-version-5.md) | What each check of the fixes found, the seeds, and what the fixes cost |
| [upgrades-to-version-5](runs/upgrades-to-version-5.md) | Upgrades and restores from each earlier version, with Kafka and half-sent files |
| [promises-ninth](runs/promises-ninth.md) | The verdict on each promise at 6dc3156d, with upgrades, installs, full disks, Kafka and both clients |
| [last-faults](runs/last-faults.md) | Chaos and the simulator, after the last fixes |
| [cost-of-the-fixes](runs/cost-of-the-fixes.md) | What the fixes since 03d6772 cost in CPU |
| [clients](runs/clients.md) | The clients, the connectors and `send`, with three brokers and a secured cluster |
| [ci](runs/ci.md) | Where CI's time goes, and what its lanes could not keep apart |
| [own-topics-and-signals](runs/own-topics-and-signals.md) | Topics, signals, live changes and backtests, used from the guides and recounted |
| [inputs](runs/inputs.md) | Kafka topics, files and proxies, checked on one commit |
| [summary](runs/summary.md) | The figures at 03d6772 in one place, with their profiles and comparisons |
| [earlier-releases](runs/earlier-releases.md) | The figures that the manual gave for versions 1 to 3 |
| [one-machine](runs/one-machine.md) | Cost and latency on one machine, against earlier commits |
| [full-load](runs/full-load.md) | The full load and its failures, on eight machines; version 4 against version 3 on one |
| [full-windows](runs/full-windows.md) | Version 4 at the full load: full windows, the rush, plain clients, faults, profiles, and Flink |
| [final-timings](runs/final-timings.md) | Version 4 in turn with version 3, the baseline, Flink and Redis |
| [catch-up](runs/catch-up.md) | Drains, moves and restarts, on small machines and at the full load |
| [failover](runs/failover.md) | A dead, frozen or slow node, a lost domain and a concert, with passive standbys |
| [scaling](runs/scaling.md) | Clusters of 20 to 360 machines |
| [separate-machines](runs/separate-machines.md) | Real power cuts, and the standard reads on 24 and 96 machines |
| [separate-machines-again](runs/separate-machines-again.md) | The same with the reworked reads, a lost domain, rising load and growth; what fills first |
| [separate-machines-third](runs/separate-machines-third.md) | The same, after the throttles and wide reads were mended |
| [separate-machines-fourth](runs/separate-machines-fourth.md) | The same with full windows; 200 machines, grown and founded |
| [three-failures](runs/three-failures.md) | The concert, the ten-minute cut and the paused owner at the full load, on separate machines |

Some choices had no trial of their own, and their reasons are beside them: the [packed block](../docs/formats/block.md), the [lanes between nodes](../internal/platform/mesh/mesh.go),
and [certificates and tokens](../docs/guides/security.md).

The folders hold the throwaway programs behind some of the numbers: [log-trials](log-trials/README.md), [wal-trial](wal-trial/main.go), [edge-servers](edge-servers/main.go),
[link-trial](link-trial/main.go) and [api-transport](api-transport/trial.go). None is part of the binary. [Changes that are not applied](patches/README.md) are patches, and `runs/results` has the runs' reports.
