package watch

import (
	"context"
	"testing"
	"testing/synctest"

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
