# Second checks of version 6

A check by a reader who wrote none of the code, of what changed after e967de65. It read the code behind each promise, and recorded clients while nodes failed under load.
**No run lost an event, counted one twice, or gave a wrong window, price or label.** It found four other faults, which are fixed. Fair shares fail on starved nodes, as is [known](../bugs/FLOOD-10-an-ordinary-client-is-refused.md).

Each run had six nodes on four cores of a busy machine (load 60 to 190 on 32 cores), often beside a second run, and in the later half also beside an idle cluster that had been left running. The builds were from 25443cfe to ce7562aa, and most scenarios ran once. So the verdicts on time are weak.
The names below are scenarios and add-ons of [test/promises](../../test/promises/README.md).

## What it found

| find | state |
|---|---|
| On nodes of 4 GiB, six unrelated files of 40,000 events used up the sender's identities for an hour | Fixed: [OUT6-1](../bugs/OUT6-1-marks-use-up-a-senders-identities.md). Thirty then went in |
| A feed that had ended held up `status --wait` for two hours | Fixed: [OUT6-2](../bugs/OUT6-2-a-feed-that-ends-holds-up-status-wait.md). The end of a burst in a cluster's first minute still raises the finding |
| In a cut, `export --windows` took 142 s for one end before it failed | Fixed: [OUT6-3](../bugs/OUT6-3-an-export-in-a-cut-takes-minutes-to-fail.md) |
| An edge's read port refused changes with no audit line | Fixed: [OUT6-4](../bugs/OUT6-4-an-edges-read-port-audits-nothing.md) |

## The verdicts

The numbers are those of [the guarantees](../../docs/guarantees.md).

| promise | verdict | by |
|---|---|---|
| 1, 2, 3. No loss, once, exact | Held | Every run. test/outside ran its 22 faults with passive standbys and gRPC streams: 1.9M events, no violation of safety |
| 4. Watermarks and `partial` | Held. **Freshness missed** in test/outside: 11 answers in calm and 54 beside a greedy client, up to 3.1 s old | Every run, with `+plain` and `+edges`. The machine may be to blame; that was not shown |
| 5. One owner, and the order of reads | Held, also for batched reads, at the read port and through an edge | `owners_change`, `one_node_down`, `frozen_in_cap_and_handover`, `go_client` |
| 6. A cut stops neither region | Held | `owners_change`, `floors`, `rolling_restart` |
| 7. Rescaling | Held, also through an edge while every node was replaced | `rescale_with_caps`; `rescale_in_drain`, with the benchmark's recount of 428 cells |
| 8. Caps bind, and prices are on record | Held, with caps of 1.01, 1.13 and 1.55 too | `+hundredths`, `+areas`; 600 reads by `as_of_ms` in each run |
| 9. The witness | Held for a frozen region, labels included | `frozen_region_wakes_to_reads+experiments+plain` |
| 10. The greedy client is the one refused | Held on two cores, where nobody was refused. **Failed on one**: see below | `read_floods` |
| Hundredths and `tick` | Held: steps, order, streams and the history, for 43,000 prices between tenths | `one_node_down+hundredths`, `floors+areas` |
| `min` | Held through a crash, a move, a cap that ends, a new product, a cut, a restart and a takeover | `floors`, `floors_in_a_takeover` |
| Schedules, switchbacks and labels | Held. Each read had the arm of its `as_of_ms` and kept its `max`, as policies changed every 9 s. About 3,000 reads beside a change were asked again by `at_ms` | `+experiments` with `owners_change`, `dead_region` and `frozen_in_cap_and_handover` |
| `backtest` | Held: 4,562 publications' labels and limits, and 1,466 settled prices, under ticks, floors, a schedule and a switchback | A recount by hand, not kept |
| Programs of 9e3ba8e0 | Held. Python's reads are exact; its mirror ends with `invalid` once its area leaves tenths, also through an edge. The old `policy set` keeps the new fields | By hand. The old Go client ran through the upgrade, in tenths |
| The upgrade from 9e3ba8e0 | Data held, also in a cut: a half-sent file, caps, a policy, the history and cursors. Once the old region paused its acks for 5.3 s, at a load near 200. A later build's run had no such pause | `upgrade_from_5`, with and without `:cut` |
| An area's windows, and their export | Held: equal to a recount over several pages, with products, signals, a dying node and a cut | `listings`, `+listings` |
| `send` counts no record twice | Held for slices, reversed files, races across regions, a cut, and events dated ahead | `overlapping_files`, `files_with_old_marks` |
| Scopes, read ports and audit lines | Held after OUT6-4, by REST, Connect and gRPC, at a node and an edge | scopes.py |

Three runs reported a price that fell too fast. In each the scenario itself had set a `max` or a cap that the judge didn't know of. The judge now takes a list of those.

**Floods.** 3,000 readers came from one address, and a modest one from another. With all six nodes on one core, acks and prices went on, with gaps of up to 3 s. The modest reader had this at the client port, in one run of each build:

| the flood's connections | the reader's | e44abc13 and later | 9e3ba8e0 |
|---|---|---|---|
| Kept | Kept | 3 of 31 refused; 1.6 s at most | 1 of 52; 1.1 s |
| Kept | New | 1 of 12; 8.6 s | 1 of 45; 2.6 s |
| New | Kept | 0 of 58; 1.2 s | 1 of 65; 0.8 s |
| New | New | No answer in 10 s, once | The same |

The read port was no better. The new build answered three to five times as many of the flood's reads.

## Changed tests

The edits and deletions of tests and judges were read again up to f445dd94. Most edits turn tenths into hundredths. The marked tests of REC-28, FLOOD-7, SEC-11, LOG-1702 and a half of STATE-104 lost their marks, and kept their loads and limits. These ask for less than before:

- Refused readers no longer have to be sent away for longer as a flood grows, nor refused unparsed. `TestReadersStayAwayLongerTheMoreAreRefused` and `TestRefusalsAreHeldLongOnlyIfThatCostsNoConnections` went with their code. Two tests of the gateway now accept a `Retry-After` of 1 s throughout.
- The model of a machine in internal/admission sees its cores fill in 250 ms, where it took 1.5 s. The node's real meter changed likewise.
- `TestOneClientsPastReadsDoNotHoldUpAnothers` gives each greedy read at most 0.8 s of work, where it had 100 s. It keeps its limit, and fails if clients share a queue.
- `TestAFileThatSharesRecordsWithAnotherIsFound` has a file of 3,000 lines, where it had 30,000. It now finds single lines, and another test has a large file.
- The backtest's test against a model draws its events 250 ms later.

`TestPricesAreHandedBackByRangesThatAreNotServed` gained a line that the simulated operator's own rebuild has too. It asserts what it did. `TestTheExperimentGuide` now repeats its quote until both arms have one, and checks as much.

## Not checked

- Promises 11 and 12, a witness that fails, wrong clocks, full disks, and real power cuts.
- Kafka: labels in the sink, connectors in the upgrade, and `--distinct-from offsets`. Labels in mirrors and the export.
- A mirror of the old Go library as prices leave tenths.
- gRPC unary calls and TLS under faults, an edge that dies, and a flood through an edge or with tokens.
- That a read is hedged to the other region in time. Only the answers were judged, whoever gave them.
- A drain of minutes, the full load, and a feed that stops in a cluster older than a few minutes.
