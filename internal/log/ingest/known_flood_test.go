package ingest

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/known"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// The flood's handshakes and refusals take most of a small region's cores, just as its first events are let in.
func TestTheStartOfAFloodMakesNoReadPartial(t *testing.T) {
	bug := known.Bug(t, "ROW-29")
	const capacity = 512 << 10
	p := newPlant(capacity)
	p.shared = true
	p.run(10*time.Second, capacity/10)
	p.capacity = capacity / 4
	if _, lag := p.run(15*time.Second, 10*capacity); lag >= timing.Fresh {
		bug.Errorf("the ranges fell %v behind", lag)
	}
}
