# REV-108: The libraries retry a definite refusal, or give the wrong one (also GATE-106, GATE-108, CONN-211)

**Fixed.** Found at 263c8dce, by a review against Connect's source and by tests of the gateway and the clients on real processes.

| bug | how it showed | cause | fix |
|---|---|---|---|
| REV-108 | Go took a proxy's 413 and 429 for silence, and called 51 times in 3 s under `Retry-After: 5` | Connect gives them other codes, and drops their headers | The transport reads the status, by the same table as Python |
| GATE-106 | 1,000 positions hung a Python watch | A bare 431 was retried. The query didn't fit a node's 32 KiB of headers | The calls that take areas also take `POST`, which both libraries use for a long list. 414 and 431 are `too_large` |
| GATE-108 | An `Error` from a worker hung a `multiprocessing.Pool` | It couldn't be unpickled | `__reduce__` |
| CONN-211 | With `streams=True`, one oversized request had other threads' events refused for good | The reason that ended the stream went to every request on it | Those requests are made again over HTTP, and each gets its own verdict |

Any other bare 3xx or 4xx is the new reason `rejected`. It is not `invalid`, for which a `Producer` would halve the batch and drop each event. Nor can it be final at any address: a dead node's may go to any web server. So it ends a call only if it came from an address that the user gave, and no node answered in that round.

**What was tried.** A larger limit on headers would have let a plain `GET` hold 1,000 positions. It was left, since headers are parsed before anything is charged for them. A bare 404 under `/regions/R` as `rejected` failed `TestPinnedClientStaysInItsRegion`, so that still counts as silence.

**Cost.** A rejected call first tries the region's other nodes.

**Tests.** `TestBothLibrariesJudgeScriptedServersAlike` in test; `ErrorTest` in test_order.py; `test_a_thousand_areas_fit_a_read_a_mirror_and_a_watch` and `test_a_request_that_ends_a_stream_costs_no_other_its_events` in test_cluster.py.
