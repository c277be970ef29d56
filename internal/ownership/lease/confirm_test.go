package lease

import "testing"

// The planted bugs run real nodes on Unasked, and a busy one has steps in flight.
func TestUnaskedLacksEveryStep(t *testing.T) {
	if !Unasked.LacksFor(0x892a100d2c3ffff, 1) || !Unasked.Lacks(0, 1) {
		t.Error("a step in flight kept Unasked from covering a price")
	}
}
