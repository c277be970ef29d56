// Package rule says by what terms a cell is priced: the rule of the policy that
// matches it, and the lowest cap that holds it.
package rule

import (
	"fmt"
	"slices"
)

// maxFactor keeps a rule's arithmetic far from overflow.
const maxFactor = 1 << 20

// Rule holds the numbers that turn distinct counts into a price.
type Rule struct {
	Weights [3]uint64 // of the windows' distinct counts, the shortest window first
	Cushion uint64    // added to demand and to supply, so that a quiet cell doesn't swing
	Max     Hundredths
	Step    Hundredths // the most that a price moves in a second

	// Only a policy changes these.
	Tick      Hundredths // a target is par plus a whole number of these
	Min       Hundredths // the floor, or zero for none
	Formula   *Formula   // gives the target in place of Weights and Cushion, unless it is nil
	Deadband  Hundredths // how far a target must be from the price to move it
	Smoothing float64    // the weight of the neighbours' own targets, from 0 to 1
	Label     string
}

// Default is the rule that the README describes.
func Default() Rule {
	return Rule{Weights: [...]uint64{3, 2, 1}, Cushion: 30, Max: 500, Step: 50, Tick: Tenth}
}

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
		return fmt.Errorf("step is %v: it must be at least 0.01, or no price could move", r.Step)
	case r.Min > r.Max:
		return fmt.Errorf("min is %v: it must not be above max, which is %v", r.Min, r.Max)
	case r.Tick == 0 || r.Tick > Par:
		return fmt.Errorf("tick is %v: it must be from 0.01 to 1.0", r.Tick)
	}
	return nil
}

// InTenths reports whether the rule keeps a price that is in whole tenths so.
func (r *Rule) InTenths() bool {
	return r.Tick.InTenths() && r.Min.InTenths() && r.Max.InTenths() && r.Step.InTenths()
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
	Ceiling Hundredths
	// Cap is the cap that sets Ceiling, or zero if Max does.
	Cap uint64
}
