package rule

import "math"

// Failed is the target of a cell for which a Formula gives no number.
const Failed Tenths = math.MaxUint16

// Inputs are what a Formula may read of a cell, the shortest window first.
type Inputs struct {
	Drivers, Riders [3]uint32 // distinct
	Requests, Trips [3]uint64
}

// Formula is a compiled target. Package formula makes one, so that CEL stays out of the client.
type Formula struct {
	Eval func(Inputs) (float64, error) // may be called from any goroutine
	// CountsEvents says that it reads Requests or Trips, which can change while no distinct count does.
	CountsEvents bool
}

// Evaluate is Target for Terms that have a Formula. A cell with no inputs is at par
// whatever that says, since nothing could visit every cell of an area to price it.
func (t Terms) Evaluate(in Inputs) (target Tenths, heldBy uint64) {
	if in == (Inputs{}) {
		return Par, 0
	}
	value, err := t.Formula.Eval(in)
	const slack = 1e-9 // 4.1 times ten is just under 41
	switch tenths := math.Floor(float64(value*10) + slack); {
	case err != nil:
		return Failed, 0
	case tenths > float64(t.Ceiling):
		return t.Ceiling, t.Cap
	default:
		return Tenths(max(tenths, float64(Par))), 0
	}
}

// Goal returns where a price heads: for its target, unless that has failed or lies within
// the deadband. It needs nothing but the price, so any owner comes to the same.
func (t Terms) Goal(price, target Tenths) Tenths {
	if target == Failed || target != Par && max(price, target)-min(price, target) < t.Deadband {
		return min(price, t.Ceiling)
	}
	return target
}
