package feed

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A range's watermark is the oldest over all logs, and in a large region some replica or leader is
// always stalling. With rounds of pulls up to 700 ms apart, waiting for the next round after each
// stall would make answers partial. So a node makes extra pulls in two cases:
//
//  1. A pull that is unanswered at the next beat also goes to another replica.
//  2. A log whose last answer was stale is asked again at every beat.
//
// In an overload both hold for every log, and more pulls would add to it, so extra pulls have a budget.
// journal/one-slow-node.md has the figures.

// A node earns one extra pull in pullsPerExtra, and saves up no more than savedExtras.
const pullsPerExtra, savedExtras = 10, 32

// extras is the budget of extra pulls. The zero value is a full one.
type extras struct{ debt int } // in pulls

func (e *extras) earn() { e.debt = max(e.debt-1, 0) }

// spend pays for an extra pull, unless that would leave less than so many saved.
func (e *extras) spend(leaving int) bool {
	if e.debt+pullsPerExtra > (savedExtras-leaving)*pullsPerExtra {
		return false
	}
	e.debt += pullsPerExtra
	return true
}

// pullsOutOfTurn reports whether a log's level ranges should not wait for the next round, and pays for that.
func (f *Follower) pullsOutOfTurn(src *source) bool {
	round := time.Duration(f.pace) * timing.Poll
	if src.awaited != 0 || f.env.Uptime()-src.lanes[0].sent > round+timing.Poll/2 { // the node or the last answer was late for a round
		return true
	}
	now := f.env.Now()
	age := now - src.reached.Closed
	if twin := now - src.reached.TwinClosed; twin < timing.Backlog { // anything older is a cut, and no stall
		age = max(age, twin)
	}
	stale := age >= event.Millis(round.Milliseconds())+timing.Lagging && age < timing.Backlog
	return stale && f.extras.spend(savedExtras/4) // hedges come first
}

// hedgesEarly reports whether the level ranges' pull should go to a second replica already, and pays for that.
// A pull for a backlog is slow by its size, and one of the node's own replica for want of the node's own CPU.
func (f *Follower) hedgesEarly(src *source) bool {
	l := &src.lanes[0]
	if l.tries > 1 || l.node == f.env.Self().Node || f.env.Uptime()-l.sent <= timing.Poll/2 {
		return false
	}
	level := f.env.Now()-src.reached.Closed < timing.Backlog && !src.reached.behindTwin()
	return level && f.extras.spend(0)
}
