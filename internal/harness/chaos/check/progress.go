package check

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

// MaxPause is the longest that a request may be held up, over all its attempts,
// when there is no fault other than a cut or a change of nodes.
const MaxPause = 5 * time.Second

type nodeWork struct{ node, work string }

func isStream(call *record.Call) bool { return call.Price != nil && call.Price.Stream != 0 }

func workOf(call *record.Call) string {
	switch {
	case call.Send != nil:
		return "send"
	case call.Read != nil:
		return "read"
	case call.History != nil:
		return "read of the history"
	case call.Steer != nil:
		return "call about caps or the policy"
	}
	return "multiplier read"
}

// Served reports whether a call got an answer that asking again won't improve,
// unless a cut ends.
func Served(call *record.Call) bool {
	if call.Price != nil {
		for _, refused := range call.Price.Refused {
			if refused.Reason != "not_owner" {
				return false
			}
		}
	}
	return call.Status == 200 || call.Status == 400 || call.Status == 409 || call.Reason == "not_owner"
}

// notOwned lists the cells that a call was refused with not_owner.
func notOwned(call *record.Call) (cells []string) {
	if call.Price == nil {
		return nil
	}
	if call.Reason == "not_owner" {
		return call.Price.Cells
	}
	for _, refused := range call.Price.Refused {
		if refused.Reason == "not_owner" {
			cells = append(cells, refused.Cell)
		}
	}
	return cells
}

func (c *Checker) checkProgress(call *record.Call) {
	owedSince, owed := c.timeline.servingSince(call.End)
	if isStream(call) || c.excuses.Grant("pause_in_fault", !owed) {
		return
	}
	c.checkNotOwner(call)
	mode := c.timeline.at(call.End).Mode
	pause := call.End.Sub(max(call.Since, owedSince))
	if call.Read == nil || call.Read.MinWatermarkMS == 0 {
		c.verdict.LongestPauseMS[mode] = max(c.verdict.LongestPauseMS[mode], pause.Milliseconds())
	}
	if pause > MaxPause {
		c.blame(call, Paused, "a %s was held up for %v, ending in %d %s %s %v", workOf(call), pause, call.Status, call.Reason, call.Message, refusedOf(call))
	}
	// Clients get around a node that fails everything, but any node must answer.
	joinsOrLeaves := mode == record.Rescaling && !slices.Contains(c.timeline.at(call.End).Staying, call.Node)
	c.track(call, nodeWork{call.Node, workOf(call)}, Served(call) || c.excuses.Grant("node_fails_in_rescale", joinsOrLeaves), owedSince)
	// Clients don't ask again after not_owner, but only a cut excuses it for long.
	if call.Price != nil && mode != record.OnlyCut {
		region := record.Regions[call.Region]
		for _, got := range call.Price.Answers {
			c.track(call, nodeWork{region, "multiplier read of " + got.Cell}, true, owedSince)
		}
		for _, cell := range notOwned(call) {
			c.track(call, nodeWork{region, "multiplier read of " + cell}, false, owedSince)
		}
	}
}

// track fails work that has had nothing but failures for too long.
func (c *Checker) track(call *record.Call, key nodeWork, served bool, owedSince record.Time) {
	switch since := c.failingSince[key]; {
	case served:
		delete(c.failingSince, key)
	case since < owedSince:
		c.failingSince[key] = call.End
	case call.End.Sub(since) > MaxPause:
		c.blame(call, Paused, "every %s at %s has failed since %v, now with %d %s %s", key.work, key.node, since, call.Status, call.Reason, call.Message)
	}
}

func refusedOf(call *record.Call) []record.Refused {
	if call.Price == nil {
		return nil
	}
	return call.Price.Refused
}

// checkNotOwner allows not_owner only where the owner is out of reach.
func (c *Checker) checkNotOwner(call *record.Call) {
	for _, cell := range notOwned(call) {
		owner := c.priceHistory(cell).last.OwnerRegion
		calm := c.timeline.throughout(call.Start, call.End, func(c record.Conditions) bool { return c.Mode == record.Calm })
		within := calm || owner == record.Regions[call.Region] && c.timeline.throughout(call.Start, call.End, onlyCut)
		if !c.excuses.Grant("not_owner", !within) {
			c.blame(call, AcrossCut, "not_owner for %s, whose owner in %s is within reach", cell, owner)
		}
	}
}
