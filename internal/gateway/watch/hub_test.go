package watch

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/uber/h3-go/v4"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/relaypb"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/timing"
)

var everywhere = event.NewArea(nil, 9)

type silentLogs struct{}

func (silentLogs) Tail(int, *relaypb.TailRequest) *relaypb.TailResponse { return nil }

func TestTheStreamThatIsFurthestBehindIsEnded(t *testing.T) {
	t.Parallel()
	budget := admission.NewBudget(streamMemory, 20*bytesPerPage)
	open := func(client admission.Client) *Subscriber {
		return &Subscriber{client: client, budget: budget, unsent: map[int]uint64{}}
	}
	slow, other := open("slow"), open("other")
	for slot := range 10 * cellsPerPage {
		slow.mark(slot)
	}
	other.mark(0)
	if slow.err != nil || other.err != nil {
		t.Errorf("got %v and %v", slow.err, other.err)
	}
	slow.mark(10 * cellsPerPage)
	if _, err := slow.take(nil, nil); !errors.Is(err, errFellBehind) || budget.Used() != bytesPerPage {
		t.Errorf("got %v, with %d bytes held", err, budget.Used())
	}
}

// Slots are freed only when nobody waits, so one stream that is always behind keeps every cell that has published.
func TestAStreamThatFillsTheHubIsEndedAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub := trustingHub(t, new(settings.Default()), silentLogs{}, 1<<20)
		var cells []event.Cell
		for _, c := range h3.Cell(event.Cell(0x892a100d2c3ffff).Zone()).Children(9)[:1200] {
			cells = append(cells, event.Cell(c))
		}
		hub.maxCells = 1000
		slow, prompt := hub.Join(everywhere, 0, "slow", 0), hub.Join(everywhere, 0, "prompt", 0)
		defer hub.Leave(slow)
		defer hub.Leave(prompt)
		for some := range slices.Chunk(cells, 100) {
			step := new(board.Step)
			for _, cell := range some {
				var q board.Dated
				q.Cell, q.Version = cell, 1
				step.Published = append(step.Published, q)
			}
			hub.atOnce(t.Context(), func() { hub.deliver(0, step) })
			time.Sleep(timing.Heartbeat)
			got, err := takeConfirmed(hub, prompt)
			if err != nil || !slices.EqualFunc(got, some, func(q Publication, cell event.Cell) bool { return q.Cell == cell }) {
				t.Fatalf("the prompt stream got %d cells: %v", len(got), err)
			}
		}
		if _, err := takeConfirmed(hub, slow); !errors.Is(err, errFellBehind) {
			t.Errorf("the slow stream got %v", err)
		}
	})
}
