# ORD-1551: A twin with right clocks admitted old disks at a lower epoch

**Fixed. Found by** a check of the [pacing of epochs](../restores-and-epochs.md#every-cluster-is-paced) on real processes.

**How it showed.** Both regions died, and the east returned and took over. It came back on a copy from before that, with clocks 12 s slow, and the west admitted it. The epoch went back by 7 to 9 terms for good, in 4 of 4 runs.

**Cause.** After an outage of both, a life's floor went by its commit time, and a restarted log holds that to the slower region's clocks. So neither floor used the right ones. The stride that pacing dropped had hidden small errors.
[ORD-1802](ORD-1802-old-disks-open-before-their-leap.md) has the same cause.

**Fix.** The floor goes by the later region's clocks, and no life asks for one while its log trails those by over 26 s (`control/pace.go`).

| option | outcome |
|---|---|
| Undo the pacing | Reopens ROW-6, which takes no wrong clock. |
| The later clocks up to a minute, and the stride beyond | Under clocks 2 minutes slow the term went back by 78. |
| The later clocks, without a bound | Clocks that are ahead would leave the terms unpaced, and spoil the next restore. |
| A wait at any difference | Not built. A few seconds of skew would keep events out of both regions. |
| **The later clocks up to 26 s, and a wait beyond** | Chosen. With an unclean election's stride on top, 26 s still leaves the terms paced. |

**Cost.** No log can tell slow clocks here from fast ones there. So after an outage of both regions, a region with right clocks gives no price for as many seconds as the twin's are off.
Beyond 26 s it takes no events either, until those are put right or it is resumed. It used to serve. Clocks that are behind their own log still have no say.

**Tests.** `TestATwinWithRightClocksAdmitsSlowOldDisksPastTheirTakeover` has clocks 20 s and 90 s slow, in both bands. Without the fix its terms go back by 14 and 82. `TestARegionCanBeResumedBesideATwinThatRestartedFarAhead` has the way out.
