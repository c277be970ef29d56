package ingest

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/known"
)

// As TestAFloodLeavesRoomForARoundOfCheckpoints, but the lagging ranges don't make the leader's own node late.
func TestAFloodLeavesRoomForCheckpointsOnOtherNodes(t *testing.T) {
	const capacity = 2 << 20
	bug := known.Bug(t, "FLOOD-5")
	p := newPlant(capacity)
	p.shared = true
	p.run(10*time.Second, capacity/10)
	p.busy = true
	p.run(time.Minute, 10*capacity)
	p.capacity = capacity / 3
	if _, lag := p.run(3*time.Second, 10*capacity); lag >= overloadDelay {
		bug.Errorf("the ranges fell %v behind", lag)
	}
}
