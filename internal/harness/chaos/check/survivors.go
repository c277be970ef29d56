package check

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

// checkSurvivor holds a node to whole answers while only others are lost or slow. A client that
// is told to wait has its answer, but may not be told so for longer than MaxPause.
func (c *Checker) checkSurvivor(call *record.Call) {
	spared := func(c record.Conditions) bool {
		return len(c.Impaired) > 0 && c.SparedFrom <= call.Start && !slices.Contains(c.Impaired, call.Node)
	}
	if isStream(call) || !c.timeline.throughout(call.Start, call.End, spared) {
		return
	}
	c.verdict.SurvivorCalls++
	switch {
	case isPartial(call):
		c.blame(call, Spread, "a %s was partial", workOf(call))
	case c.refusalPutOff(call):
	case !Served(call) && !c.excuses.Grant("overloaded", toldToWait(call)) || len(notOwned(call)) > 0:
		c.blame(call, Spread, "a %s ended in %d %s %s %v", workOf(call), call.Status, call.Reason, call.Message, refusedOf(call))
	default:
		c.track(call, nodeWork{call.Node, workOf(call)}, Served(call), max(c.timeline.at(call.End).At, c.timeline.at(call.End).SparedFrom))
	}
}
