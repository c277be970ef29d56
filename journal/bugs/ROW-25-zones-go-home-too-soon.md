# ROW-25: zones go home before every log has caught up

**Open.** Row 25 of the review's older failures is two things that were seen [on 360 machines](../runs/scaling.md). This is the one that a script can show.

**How it shows.** A region returns after a witness's takeover, and one of its logs lags. The cells whose leases the other logs keep go home, and are priced from windows that lack the twin's latest events:
22 s of them on the machines, and 24 s in the script, where that log is down. The answers are marked partial, though the regions are connected (P8).

**Cause.** Each log hands its cells back once its own backlog is across (`twinCanPrice`). A cell's windows are made from every log. `zone move` goes by the same test.

**Tried, and not yet merged.** [The patch](ROW-25-zones-go-home-too-soon.patch) closes it in the simulator. A bid says how far its windows have every log of each region, and a greeting passes on the least of the holders'.
A log hands a zone over only if that is within `timing.Backlog` of its own region's best windows. It compares windows and not times, so that a log which is down on the giving side holds nothing back; no script shows that yet.
The script fails without it (in one seed of three), and passes with it, also that the cell goes home once the log is back.
Apply it with `git apply -3`, delete it, and run `make generate`, as it leaves the generated code out. Nobody has tried to break it, and it has not run on real processes. With the patches of JUDGE-1, JUDGE-2 and ROW-25 together, 900 seeds passed, and all but one of the simulator's tests (see JUDGE-2).

**To check first.** Windows that lag by 2 to 3 s still get their zones, and are partial until they catch up. Reports take about a second of those 3 s, and longer on a slow link, which could keep a zone away.

**The other half** of the row, 106 of 86,464 multipliers partial in calm, has no known cause. [PROM-10](PROM-10-partial-in-a-rescale.md) has since taken up to 0.3 s off a moving price's age.
Whether that was enough takes those 360 machines, and it stays among [the known faults](../../docs/guarantees.md#known-faults).

**Shown by** `TestZonesGoHomeOnlyWhenEveryLogHasCaughtUp` in internal/harness/sim.
