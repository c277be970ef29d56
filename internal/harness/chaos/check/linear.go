package check

import (
	"maps"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

const searchLimit = time.Minute // for each cell

// A priceRead is one cell's part of a read of multipliers.
type priceRead struct {
	start, end record.Time
	got        record.Multiplier
}

// register is what a cell would be to its readers if one process held it: whatever is
// read next is the same publication or a later one, and the very next one names it as previous.
var register = porcupine.Model{
	Init: func() any { return (*priceRead)(nil) },
	Step: func(state, _, output any) (bool, any) {
		held, read := state.(*priceRead), output.(*priceRead)
		if held == nil {
			return true, read
		}
		switch was, got := held.got, read.got; {
		case positionOf(got) == positionOf(was):
			return valueOf(got) == valueOf(was), held
		case got.Epoch == was.Epoch && got.Version == was.Version+1 && got.PublishedMS != 0:
			return hundredths(got.Previous) == hundredths(was.Multiplier), read
		default:
			return positionOf(got).compare(positionOf(was)) > 0, read
		}
	},
}

// checkLinearizable has Porcupine search for one order of each cell's reads that agrees with real
// time and with register. Of the reads that gave one position it needs only the first to end and
// the last to begin: if those two can be placed, so can the rest. That keeps an hour's search short.
func (c *Checker) checkLinearizable() {
	for _, cell := range slices.Sorted(maps.Keys(c.prices)) {
		var reads []porcupine.Operation
		for _, s := range c.prices[cell].seen {
			for _, read := range slices.Compact([]*priceRead{s.firstAnswered, s.lastAsked}) {
				if read != nil {
					reads = append(reads, porcupine.Operation{Call: int64(read.start), Return: int64(read.end), Output: read})
				}
			}
		}
		c.verdict.ReadsLinearized += int64(len(reads))
		switch porcupine.CheckOperationsTimeout(register, reads, searchLimit) {
		case porcupine.Illegal:
			c.fail(NotLinearizable, "no order of the reads of %s's multiplier agrees with when they were made", cell)
		case porcupine.Unknown:
			c.fail(Unexercised, "the search for an order of the reads of %s's multiplier took over %v", cell, searchLimit)
		}
	}
}
