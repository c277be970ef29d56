package watch

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// trustingHolders warrant every step.
type trustingHolders struct{ Holders }

func (trustingHolders) Warrants(_ context.Context, _ event.Region, ranges []event.Range, note func(event.Range, board.Warrant)) {
	for _, r := range ranges {
		note(r, board.Warrant{Until: 1000})
	}
}

func trustingHub(t *testing.T, cluster *settings.Cluster, logs Logs, maxBytes int64) *Hub {
	h := NewHub(cluster, logs, maxBytes)
	h.Holders, h.Life = trustingHolders{}, t.Context()
	return h
}

// takeConfirmed takes again once the warrants that it asks for have come. No time passes.
func takeConfirmed(h *Hub, s *Subscriber) ([]Publication, error) {
	first, _ := h.Take(s)
	synctest.Wait()
	rest, err := h.Take(s)
	return append(first, rest...), err
}

// countingHolders has a holder for each range.
type countingHolders struct {
	Holders
	calls *atomic.Int64
}

func (c countingHolders) Warrants(_ context.Context, _ event.Region, ranges []event.Range, note func(event.Range, board.Warrant)) {
	for _, r := range ranges {
		c.calls.Add(1)
		note(r, board.Warrant{Node: fmt.Sprint("holder-", r), Until: 1000})
	}
}

func TestANodesCallsForWarrantsDoNotGrowWithTheRegion(t *testing.T) {
	const seconds = 10
	for holders, want := range map[int][2]int64{12: {12 * 8, 12 * 20}, 360: {800, 1100}} {
		synctest.Test(t, func(t *testing.T) {
			cluster, calls := settings.Default(), new(atomic.Int64)
			cluster.Ranges = holders
			h := trustingHub(t, &cluster, nil, 1<<20)
			h.Holders = countingHolders{calls: calls}
			for range seconds * 100 { // a line of every range is always waiting
				h.mu.Lock()
				for r := range event.Range(holders) {
					h.warrant(r, event.East, h.warrants.next(), time.Now())
				}
				h.mu.Unlock()
				time.Sleep(10 * time.Millisecond)
			}
			if rate := calls.Load() / seconds; rate < want[0] || rate > want[1]+1 {
				t.Errorf("%d holders got %d calls a second", holders, rate)
			}
		})
	}
}
