package rule

import "math"

// A price is found in three stages: the cell's own target, from its windows (Own); its
// target, from that, its neighbours' and its caps (Target); and its goal, given the price that it has (Goal).

// Failed is the target of a cell for which a Formula gives no number.
const Failed Tenths = math.MaxUint16

// slack is added before rounding down, since 4.1 times ten is just under 41.
const slack = 1e-9

// Formula is a compiled target. Package formula makes one, so that CEL stays out of the client.
type Formula struct {
	Eval  func(Inputs) (float64, error) // may be called from any goroutine
	Reads Set
}

// Ratio returns the own target of a cell whose Rule has no Formula.
func (r *Rule) Ratio(demand, supply uint64) Tenths {
	return Tenths(min(max(uint64(Par)*(demand+r.Cushion)/(supply+r.Cushion), uint64(Par)), uint64(r.Max)))
}

// Own returns a cell's own target. A silent cell is at par whatever a
// Formula says, since nothing could visit every cell of an area to price it.
func (r *Rule) Own(in *Inputs) Tenths {
	if r.Formula == nil {
		return r.Ratio(r.Weigh(&in.Riders), r.Weigh(&in.Drivers))
	} else if in.silent(r.Formula.Reads) {
		return Par
	}
	value, err := r.Formula.Eval(*in)
	if err != nil {
		return Failed
	}
	return Tenths(min(max(math.Floor(float64(value*10)+slack), float64(Par)), float64(r.Max)))
}

// Mean is that of five or six own targets, in thirtieths of a tenth.
type Mean uint32

const meanParts = 30

// MeanOf divides a sum of n targets.
func MeanOf(sum Tenths, n int) Mean { return Mean(sum) * Mean(meanParts/n) }

// Float returns the multiplier itself.
func (m Mean) Float() float64 { return float64(m) / (10 * meanParts) }

// Target returns the price to move toward, and the cap that holds it down, or zero.
func (t Terms) Target(own Tenths, neighbours Mean) (target Tenths, heldBy uint64) {
	if target = own; own == Failed {
		return Failed, 0
	} else if t.Smoothing != 0 {
		pull := float64(neighbours)/meanParts - float64(own)
		target = Tenths(float64(own) + float64(t.Smoothing*pull) + slack)
	}
	if target > t.Ceiling {
		return t.Ceiling, t.Cap
	}
	return target, 0
}

// Goal returns where a price heads: for its target, unless that has failed or lies within
// the deadband. It needs nothing but the price, so any owner comes to the same.
func (t Terms) Goal(price, target Tenths) Tenths {
	if target == Failed || target != Par && max(price, target)-min(price, target) < t.Deadband {
		return min(price, t.Ceiling)
	}
	return target
}
