# ROW-25: zones go home before every log has caught up

Row 25 of [the older failures](recorded-earlier.md) is two things that were seen [on 360 machines](../runs/scaling.md). This is the one that a script can show.

**How it showed.** A region returns after a witness's takeover, and one of its logs lags. The cells whose leases the other logs keep go home, and are priced from windows that lack the twin's latest events:
22 s of them on the machines, and 24 s in the script, where that log is down. The answers are marked partial, though the regions are connected (P8).

**Cause.** Each log hands its cells back once its own backlog is across (`twinCanPrice`). A cell's windows are made from every log. `zone move` goes by the same test.

**Fix.** A bid says how far its windows have every log of each region, and a greeting passes on the least of the holders'. A log hands a zone over only if that is within 2 s of its own region's best windows: see `twinsWindowsLag`.

Nothing else may keep a zone away. So it compares windows and not times, and a log that is down on the giving side holds nothing back. It allows for the age of a bid, which a long lease would turn into a lag, and for the link's round trip.
Windows that give no prices don't count. Below cluster version 3, as beside a twin of the last release, nobody reports, and each log goes by its own backlog as before.

**Cost.** Two fields in a bid and one in a greeting, with several shards. Zones stay away while a log at home is down, and `zone move` waits likewise.
A log's own backlog may still be up to 3 s when it hands over, so an answer can be partial for the last moment of a drain. That breaks no promise, since it says so, and the 2 s are owed only once a backlog has drained.

**The other half** of the row, 106 of 86,464 multipliers partial in calm, has no known cause. [PROM-10](PROM-10-partial-in-a-rescale.md) has since taken up to 0.3 s off a moving price's age.
Whether that was enough takes those 360 machines, and it stays among [the known issues](../../docs/known-issues.md).
It did break the promise of freshness, so it is listed with [the older failures](recorded-earlier.md) that no test can show.

**Tests.** `TestZonesGoHomeOnlyWhenEveryLogHasCaughtUp` and `TestNothingElseKeepsAZoneAway` in internal/harness/sim, and `home_with_a_log_down` in test/promises.
