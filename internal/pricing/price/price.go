// Package price turns a range's distinct counts into multipliers.
package price

import (
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

// Tenths is a multiplier times ten.
type Tenths uint16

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

// Quote is one publication of a cell's multiplier, with its inputs.
type Quote struct {
	Cell            event.Cell
	Value, Previous Tenths
	Demand, Supply  uint64
	Version         uint64 // rises with each change of Value, and never falls
	Published       event.Millis
}

// Board holds the current quotes of one range. It is locked with the range.
type Board struct{}

// NewBoard prices a range that has just caught up. Each cell starts at its
// target, where the previous publisher would have brought it.
func NewBoard(policy Policy, r *window.Range, now event.Millis) *Board { return &Board{} }

// Step moves each cell that is off its target toward it, and passes the new
// quotes to publish. Call it at most once a second, after Range.Advance.
func (b *Board) Step(now event.Millis, publish func(Quote)) {}

// Quote returns a cell's current quote. A cell that never surged has version 0.
func (b *Board) Quote(cell event.Cell) Quote { return Quote{} }

// Recent passes fn each quote that is above the minimum or changed in the last
// minute: what a subscriber must be told when a new owner starts.
func (b *Board) Recent(fn func(Quote)) {}
