# ROW-25: zones go home before every log has caught up

**Open.** Row 25 of the review's older failures is two things that were seen [on 360 machines](../runs/scaling.md). This is the one that a script can show.

**How it shows.** A region returns after a witness's takeover, and one of its logs lags. The cells whose leases the other logs keep go home, and are priced from windows that lack the twin's latest events:
22 s of them on the machines, and 24 s in the script, where that log is down. The answers are marked partial, though the regions are connected (P8).

**Cause.** Each log hands its cells back once its own backlog is across (`twinCanPrice`). A cell's windows are made from every log. `zone move` goes by the same test.

**An idea, which has not been tried.** The home's holders could say in their renewals that their windows are fresh, and its log pass that on in its receipts. That is a new message, and must not keep zones away for good if one range is lost.

**The other half** of the row, 106 of 86,464 multipliers partial in calm, has no known cause. [PROM-10](PROM-10-partial-in-a-rescale.md) has since taken up to 0.3 s off a moving price's age.
Whether that was enough takes those 360 machines, and it stays among [the known faults](../../docs/guarantees.md#known-faults).

**Shown by** `TestZonesGoHomeOnlyWhenEveryLogHasCaughtUp` in internal/harness/sim.
