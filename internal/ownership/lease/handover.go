package lease

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
)

// A range has no prices from its release until its successor has the grant, and every earlier step.
// So a holder lets go between two steps, the leader commits the release at once, and the grant
// says where the last step lies, which the successor has by then read. That leaves one commit.

const (
	// tick is board.Tick.
	tick event.Millis = 250
	// HandoverPhase is when in a tick a holder lets go: the last step is in force and has reached the standby, and the next is yet to be drafted.
	HandoverPhase event.Millis = 90
)

// handOver releases at the next HandoverPhase the ranges that the log still asks for then.
func (h *Holder) handOver(t *tenancy, outbid []uint32) {
	t.outbid = outbid
	t.yield = slices.DeleteFunc(t.yield, func(r uint32) bool { return !slices.Contains(outbid, r) })
	if t.handingOver || len(t.yield) == len(outbid) {
		return
	}
	t.handingOver = true
	wait := tick - (h.env.Now()-HandoverPhase)%tick
	h.env.After(time.Duration(wait)*time.Millisecond, func() {
		t.handingOver = false
		t.yield = slices.Clone(t.outbid)
		h.check()
	})
}

// settled returns how far a range must have read the log before it uses a grant's i-th holding, if that is new.
func settled(g *leasepb.Grant, i int) event.Millis {
	if i < len(g.SettledMs) {
		return event.Millis(g.SettledMs[i])
	}
	return event.Millis(g.Stamp)
}
