package ingest

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/known"
	"github.com/twinsurge/twinsurge/internal/timing"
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

// At half of capacity the ranges could make up a stall in as long again. The senders resend at once whatever is refused.
func TestTheBacklogOfAStallIsTakenAtNearlyTheCapacity(t *testing.T) {
	const capacity, stall = 2 << 20, 2 * time.Second
	bug := known.Bug(t, "FLOOD-12")
	p := newPlant(capacity)
	p.hostsRanges = true
	p.run(30*time.Second, capacity/2)
	owed := 0
	for range stall / timing.Beat {
		owed += capacity / 2 / beatsPerSecond
		p.accepted = append(p.accepted, p.accepted[len(p.accepted)-1])
		p.entered = append(p.entered, p.entered[len(p.entered)-1])
	}
	p.busy = true
	var took time.Duration
	for ; owed+p.waiting > 0; took += timing.Beat {
		if took > time.Minute {
			t.Fatal("the backlog was never taken")
		}
		p.refused = 0
		p.run(timing.Beat, capacity/2+owed*beatsPerSecond)
		owed = p.refused
	}
	if took > stall*3/2 {
		bug.Errorf("a stall of %v took %v more to pass", stall, took)
	}
}
