package rule

import (
	"math"
	"math/bits"
	"sync/atomic"
)

// A price is found in three stages: the cell's own target, from its windows (Own); its
// target, from that, its neighbours', its floor and its caps (Target); and its goal, given the price that it has (Goal).

// Failed is the target of a cell for which a Formula gives no number.
const Failed Hundredths = math.MaxUint32

// slack is added before rounding down, since 4.1 times a hundred is just under 410.
const slack = 1e-8

// Formula is a compiled target. Package formula makes one, so that CEL stays out of the client.
type Formula struct {
	Eval    func(Inputs) (float64, error) // may be called from any goroutine
	Reads   Set
	Signals []SignalVariable

	// known has recent results, each with its inputs above it. Most cells have only
	// a few people, so the same inputs come again and again, and CEL takes a microsecond.
	known [1 << knownBits]atomic.Uint64
}

const (
	knownBits, resultBits = 13, 16
	// knownFailure stands for Failed. A result from it up is not remembered.
	knownFailure = 1<<resultBits - 1
)

// result returns the result rounded down, and kept between par and a tick past the highest max that there can be.
func (f *Formula) result(in *Inputs) Hundredths {
	key, width := uint64(0), (64-resultBits)/max(bits.OnesCount16(uint16(f.Reads))+len(f.Signals), 1)
	for v := range f.Reads.All {
		n := in.Read(v)
		if key = key<<width | n; n>>width != 0 {
			return f.evaluate(in)
		}
	}
	for _, value := range in.Signals {
		if !(value >= 0 && value < float64(uint64(1)<<width) && value == math.Trunc(value)) {
			return f.evaluate(in)
		}
		key = key<<width | uint64(value)
	}
	place := &f.known[key*0x9e3779b97f4a7c15>>(64-knownBits)]
	if known := place.Load(); known != 0 && known>>resultBits == key {
		if uint16(known) == knownFailure {
			return Failed
		}
		return Hundredths(uint16(known))
	}
	result := f.evaluate(in)
	if result < knownFailure || result == Failed {
		place.Store(key<<resultBits | uint64(uint16(result)))
	}
	return result
}

func (f *Formula) evaluate(in *Inputs) Hundredths {
	value, err := f.Eval(*in)
	if err != nil {
		return Failed
	}
	return Hundredths(min(max(math.Floor(float64(value*100)+slack), float64(Par)), float64(Highest+Par)))
}

// Ratio returns the own target of a cell whose Rule has no Formula.
func (r *Rule) Ratio(demand, supply uint64) Hundredths {
	if demand <= supply {
		return Par
	}
	return min(r.onTick(Hundredths(min(uint64(Par)*(demand+r.Cushion)/(supply+r.Cushion), uint64(Highest+Par)))), r.Max)
}

// onTick rounds down a price that is at least par.
func (r *Rule) onTick(price Hundredths) Hundredths { return price - (price-Par)%r.Tick }

// Own returns a cell's own target. A silent cell is at par whatever a
// Formula says, since nothing could visit every cell of an area to price it.
func (r *Rule) Own(in *Inputs) Hundredths {
	if r.Formula == nil {
		return r.Ratio(r.Weigh(&in.Riders), r.Weigh(&in.Drivers))
	} else if in.silent(r.Formula.Reads) {
		return Par
	}
	if own := r.Formula.result(in); own != Failed {
		return min(r.onTick(own), r.Max)
	}
	return Failed
}

// Mean is that of five or six own targets, in thirtieths of a hundredth.
type Mean uint32

const (
	meanParts = 30
	// A Receipt holds a Mean in the manner of a Code. This is above any that is in thirtieths of a tenth.
	firstFineMean = 1 << 19
)

// Unheard is the Mean of neighbours that have yet to announce their targets.
const Unheard Mean = 0

// MeanOf divides a sum of n targets.
func MeanOf(sum Hundredths, n int) Mean { return Mean(sum) * Mean(meanParts/n) }

// Float returns the multiplier itself.
func (m Mean) Float() float64 { return float64(m) / (100 * meanParts) }

// Target returns the price to move toward, and the cap that holds it down, or zero.
func (t Terms) Target(own Hundredths, neighbours Mean) (target Hundredths, heldBy uint64) {
	if target = own; own == Failed && t.Min <= t.Ceiling {
		return Failed, 0
	} else if own == Failed {
		return Failed, t.Cap
	} else if t.Smoothing != 0 {
		pull := float64(neighbours)/meanParts - float64(own)
		target = t.onTick(max(Hundredths(float64(own)+float64(t.Smoothing*pull)+slack), Par))
	}
	if target = max(target, t.Min); target > t.Ceiling {
		return t.Ceiling, t.Cap
	}
	return target, 0
}

// Goal returns where a price heads: for its target, unless that has failed or lies within
// the deadband, which never keeps it from the floor. It needs nothing but the price, so any owner comes to the same.
func (t Terms) Goal(price, target Hundredths) Hundredths {
	floor := max(min(t.Min, t.Ceiling), Par)
	if target == Failed || target != floor && max(price, target)-min(price, target) < t.Deadband {
		return min(max(price, floor), t.Ceiling)
	}
	return target
}
