package admission

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/known"
)

func TestTheStartOfAFloodOfReadsLeavesTheNodeOnTime(t *testing.T) {
	const cost, capacity = 1900 * time.Microsecond, 200
	bug := known.Bug(t, "FLOOD-4")
	var worst time.Duration
	onMachine(t, 0.5, func(m *machine) {
		for _, factor := range []int{1, 3} {
			m.ask(smallReader, cost, factor*capacity, 3, nil)
			m.requests.Wait()
		}
		worst = time.Duration(m.worst.Load())
	})
	if worst >= starvedDelay {
		bug.Errorf("each step of an ack waited up to %v", worst)
	}
}

func TestANeighbourThatStarvesANodeCostsFewReads(t *testing.T) {
	const perSecond, seconds = 500, 10
	bug := known.Bug(t, "FLOOD-6")
	var reads *outcome
	onMachine(t, 0.1, func(m *machine) {
		m.ask(smallReader, 0, perSecond, seconds, nil)
		m.requests.Wait()
		m.noise.Store(int64(2 * starvedDelay))
		reads = m.ask(smallReader, 0, perSecond, seconds, nil)
	})
	if served := reads.served.Load(); served < perSecond*seconds/2 {
		bug.Errorf("%d of %d reads were served, though they take a twentieth of the core", served, perSecond*seconds)
	}
}
