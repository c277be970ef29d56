package check

import (
	"net/http"
	"slices"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

// checkStampede lets too many reads cost only reads: those may be refused as overloaded, but none is partial, and every send is taken.
func (c *Checker) checkStampede(call *record.Call) {
	if isStream(call) || !c.timeline.throughout(call.Start, call.End, func(c record.Conditions) bool { return c.Stampede }) {
		return
	}
	switch {
	case isPartial(call):
		c.blame(call, Spread, "in a stampede, a %s was partial", workOf(call))
	case c.refusalPutOff(call):
	case !Served(call) && (call.Send != nil || !c.excuses.Grant("overloaded", toldToWait(call))):
		c.blame(call, Spread, "in a stampede, a %s ended in %d %s %s %v", workOf(call), call.Status, call.Reason, call.Message, refusedOf(call))
	}
}

func isPartial(call *record.Call) bool {
	return call.Read != nil && slices.ContainsFunc(call.Read.Answers, func(got record.Cell) bool { return got.Partial }) ||
		call.Price != nil && slices.ContainsFunc(call.Price.Answers, func(got record.Multiplier) bool { return got.Partial })
}

// toldToWait reports whether a call, or else each cell that it was refused, was refused as overloaded.
func toldToWait(call *record.Call) bool {
	return call.Status == http.StatusTooManyRequests ||
		call.Status == http.StatusOK && !slices.ContainsFunc(refusedOf(call), func(r record.Refused) bool { return r.Reason != "overloaded" })
}
