// Package rule says by what terms a cell is priced: the rule of the policy that
// matches it, and the lowest cap that holds it.
package rule

import (
	"fmt"
	"math"
	"slices"
)

// Tenths is a multiplier times ten.
type Tenths uint16

// Par is the multiplier of a cell where nothing happens, and the lowest there is.
const Par Tenths = 10

const (
	// maxFactor keeps a rule's arithmetic far from overflow.
	maxFactor = 1 << 20
	maxTenths = 10_000
)

// TenthsOf refuses a number that it would have to round.
func TenthsOf(multiplier float64) (Tenths, error) {
	tenths := math.Round(multiplier * 10)
	if !(tenths >= 0 && tenths <= maxTenths && math.Abs(tenths-multiplier*10) < 1e-4) {
		return 0, fmt.Errorf("%v is not a whole number of tenths from 0 to %v", multiplier, Tenths(maxTenths))
	}
	return Tenths(tenths), nil
}

// Float returns the multiplier itself.
func (t Tenths) Float() float64 { return float64(t) / 10 }

func (t Tenths) String() string { return fmt.Sprintf("%d.%d", t/10, t%10) }

// Rule holds the numbers that turn distinct counts into a price.
type Rule struct {
	Weights [3]uint64 // of the windows' distinct counts, the shortest window first
	Cushion uint64    // added to demand and to supply, so that a quiet cell doesn't swing
	Max     Tenths
	Step    Tenths // the most that a price moves in a second

	// Only a policy sets these.
	Formula   *Formula // gives the target in place of Weights and Cushion, unless it is nil
	Deadband  Tenths   // how far a target must be from the price to move it
	Smoothing float64  // the weight of the neighbours' own targets, from 0 to 1
}

// Default is the rule that the README describes.
func Default() Rule { return Rule{Weights: [...]uint64{3, 2, 1}, Cushion: 30, Max: 50, Step: 5} }

// Validate names the first number that is out of bounds.
func (r *Rule) Validate() error {
	switch heaviest := slices.Max(r.Weights[:]); {
	case heaviest == 0 || heaviest > maxFactor:
		return fmt.Errorf("weights are %v: at least one must be positive, and none above %d", r.Weights, maxFactor)
	case r.Cushion == 0 || r.Cushion > maxFactor:
		return fmt.Errorf("cushion is %d: it must be from 1 to %d", r.Cushion, maxFactor)
	case r.Max < Par:
		return fmt.Errorf("max is %v: it must be at least %v, the price of a quiet cell", r.Max, Par)
	case !(r.Smoothing >= 0 && r.Smoothing <= 1):
		return fmt.Errorf("smoothing is %v: it must be from 0 to 1", r.Smoothing)
	case r.Step == 0:
		return fmt.Errorf("step is %v: it must be at least 0.1, or no price could move", r.Step)
	}
	return nil
}

// Weigh turns distinct riders into demand, or distinct drivers into supply.
func (r *Rule) Weigh(distinct *[3]uint32) (sum uint64) {
	for w := range distinct {
		sum += r.Weights[w] * uint64(distinct[w])
	}
	return sum
}

// Terms are what one cell is priced by.
type Terms struct {
	*Rule
	// Ceiling is the least of Max and the cell's caps. A price above it drops to it at once.
	Ceiling Tenths
	// Cap is the cap that sets Ceiling, or zero if Max does.
	Cap uint64
}
