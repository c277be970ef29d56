package admission

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/known"
)

func TestAFloodOfReadsLeavesTheAcksOfANearlyFullNodeOnTime(t *testing.T) {
	const cost, capacity = 400 * time.Microsecond, 180
	const ackTarget, ackSteps = 100 * time.Millisecond, 10
	bug := known.Bug(t, "FLOOD-7")
	var worst time.Duration
	onMachine(t, 0.9, func(m *machine) {
		m.ask(smallReader, cost, 3*capacity, 10, nil)
		time.Sleep(5 * time.Second)
		m.worst.Store(0)
		m.requests.Wait()
		worst = time.Duration(m.worst.Load())
	})
	if ackSteps*worst >= ackTarget {
		bug.Errorf("5 s into the flood, each step of an ack still waited up to %v", worst)
	}
}
