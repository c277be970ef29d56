// The race detector would make this simulated hour take minutes, and it has only one goroutine.
//go:build !race

package shard

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/admission/budget"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/known"
	"github.com/twinsurge/twinsurge/internal/log/feed/feedpb"
)

// A client takes its share of the cells, and keeps them all in memory with an event now and then. It must not get a second share.
func TestCellsThatAreKeptAliveStayCharged(t *testing.T) {
	bug := known.Bug(t, "SEC-7")
	const limit, greedy = 6000, admission.Client("greedy")
	w := newTwins(t, 1)
	w.Run(10 * time.Second)
	var cells []event.Cell
	seq := uint64(0)
	send := func(cells ...event.Cell) error {
		events := make([]event.Event, len(cells))
		for i, cell := range cells {
			events[i] = event.Event{Time: w.leader(east).ledger.closed, Cell: cell}
		}
		seq += 1 << event.PageBits
		_, err := w.try(east, greedy, event.NewSpan("s", seq, events))
		return err
	}
	// report does what the ranges would.
	report := func() {
		w.reportRoom(east, &feedpb.Room{Cells: int64(len(cells)), FreeCells: int64(limit - len(cells)), FreeBytes: 1 << 40})
		for r := range w.cluster.Ranges {
			set := budget.NewCellSet(len(cells)+256, 7)
			for _, cell := range cells {
				set.Add(cell)
			}
			w.leader(east).Receive(w.nodes[east][0].addr, &feedpb.KnownCells{Range: uint32(r), Room: 256, Salt: set.Salt, Slots: set.Slots})
		}
		w.Run(2 * time.Second)
	}
	for end := w.Uptime() + 60*time.Minute; w.Uptime() < end; w.Run(4 * time.Minute) {
		for {
			report()
			var more []event.Cell
			for i := range 20 {
				more = append(more, event.Cell(len(cells)+i+1))
			}
			if send(more...) != nil {
				break
			}
			cells = append(cells, more...)
		}
		if err := send(cells...); err != nil {
			t.Fatal(err)
		}
	}
	if len(cells) > limit*4/5 {
		bug.Errorf("after an hour one client, sending to one region, holds %d of the %d cells that there is room for", len(cells), limit)
	}
}
