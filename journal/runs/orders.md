# The bugs of orders, run again

All ran on real processes of e1ed5c2c, on one busy machine. A script whose set-up found no free port was started again, and is not counted.

| bug | script | control |
|---|---|---|
| OP-104, OP-105, OP-106, OP-107, OP-109, OP-110 | each holds | each holds |
| ORD-102, ORD-103, ORD-106 | each holds | each holds |
| REC-12, REC-19, GATE-107 | each holds | each holds |
| PRICE-105, PRICE-106, USER-103, USER-110, USER-113 | each holds | each holds |
| PRICE-110, PRICE-111, KNOWN-101 | each holds, five times or more | each holds |
| PRICE-112 | holds | Its set-up fails: it shortens a history without `if_version` |
| ORD-101 | Its set-up fails: it resumes with a voter paused | holds |
| ORD-104 | Its set-up fails: it wants a price after the resume | The same |
| OP-103, OP-301, ORD-105, ORD-405 | each holds | each holds |
| ORD-303, ORD-304, ORD-403, ORD-404 | each holds | not run |

The three that fixes have outdated are [replaced](../replaced-tests.md#for-guards-on-orders), and the replacements pass.

## A tenth of the load, with a cut and a takeover

`twinsurge bench --scale 0.1 --fill 2m --duration 150s` ran against six nodes. The link was cut at 15 s. At 40 s the west was killed, and the east took over. At 60 s the link healed and the west started, and at 80 s its zones were moved back.

The benchmark recounted 54,012,496 events and checked 430 cells in both regions, and nothing was wrong. `compare` found that the regions agree. The targets for freshness and reads were missed, as they must be with a region dead.

A second run with the whole fill of 15 minutes was stopped at 10 GB of disk, before the cut, so it has no recount.
