// Package price turns a range's distinct counts into multipliers.
package price

import (
	"fmt"
	"slices"

	"github.com/twinsurge/twinsurge/internal/state/window"
)

// Tenths is a multiplier times ten.
type Tenths uint16

// par is the multiplier of a cell where nothing happens.
const par Tenths = 10

// maxFactor keeps the rule's arithmetic far from overflow.
const maxFactor = 1 << 20

// Policy holds the numbers of the pricing rule.
type Policy struct {
	Weights  [len(window.Lengths)]uint64 // of each window's distinct count
	Cushion  uint64                      // added to demand and to supply, so that a quiet cell doesn't swing
	Min, Max Tenths
	MaxStep  Tenths
}

// Default is the policy that the README describes.
func Default() Policy {
	return Policy{Weights: [...]uint64{3, 2, 1}, Cushion: 30, Min: 10, Max: 50, MaxStep: 5}
}

// Validate says what is wrong with a policy, if anything.
func (p Policy) Validate() error {
	switch heaviest := slices.Max(p.Weights[:]); {
	case heaviest == 0 || heaviest > maxFactor:
		return fmt.Errorf("price weights are %v: at least one must be positive, and none above %d", p.Weights, maxFactor)
	case p.Cushion == 0 || p.Cushion > maxFactor:
		return fmt.Errorf("price cushion is %d: it must be from 1 to %d", p.Cushion, maxFactor)
	case p.Min == 0 || p.Min > par || p.Max < par:
		return fmt.Errorf("price limits are %d to %d tenths: they must be positive and include %d, the price of a quiet cell", p.Min, p.Max, par)
	case p.MaxStep == 0:
		return fmt.Errorf("price step is 0: it must be at least 1 tenth, or no price could move")
	}
	return nil
}

// Weigh turns distinct riders into demand, or distinct drivers into supply.
func (p *Policy) Weigh(distinct *[len(window.Lengths)]uint32) (sum uint64) {
	for w := range distinct {
		sum += p.Weights[w] * uint64(distinct[w])
	}
	return sum
}

// Next is the pricing rule. It returns the value that follows previous, and
// the target that it is moving toward.
func (p *Policy) Next(previous Tenths, demand, supply uint64) (value, target Tenths) {
	ratio := uint64(par) * (demand + p.Cushion) / (supply + p.Cushion)
	target = Tenths(max(uint64(p.Min), min(ratio, uint64(p.Max))))
	step := max(-int(p.MaxStep), min(int(target)-int(previous), int(p.MaxStep)))
	return Tenths(int(previous) + step), target
}
