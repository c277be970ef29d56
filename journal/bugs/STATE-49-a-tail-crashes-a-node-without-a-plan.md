# STATE-49: Another node's tail crashed a node that had no plan

**Fixed.** An hour of `chaos` at c499f8b3 found it once (seed 1498028351), as a region restarted.

**Cause.** A tail of a log may ask its replica for the holders' reports. A replica that had just started looked the holders up before it had a plan, in a goroutine of its own, and the process died of a nil pointer.
It now looks for none until it has a plan. The only other relayed call that reads the plan, `Append`, already checked.

**Cost.** None was recorded.

**Test.** `TestANodeWithNoPlanSurvivesATailThatAsksForReports` in internal/gateway crashed in the same place before.
