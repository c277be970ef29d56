package window

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
)

// readAllAt reads some cells together, one of them twice, and checks that the range lists each that has an event in a window.
func (m *model) readAllAt(cell event.Cell, end event.Second) {
	cells := []event.Cell{cell, cell}
	for i := 0; i < len(m.events); i += 1 + len(m.events)/4 {
		cells = append(cells, m.events[i].Cell)
	}
	got, want := make([]*Reading, len(cells)), make([]Reading, len(cells))
	for i := range cells {
		got[i], want[i] = new(Reading), m.expected(m.events, cells[i], end)
	}
	events := slices.Clone(m.events) // a crash cuts the list short
	finish, list := m.r.ReadAll(cells, end, got), m.r.List(end, func(event.Cell) bool { return true })
	m.unfinished = append(m.unfinished, func() {
		if finish != nil {
			if err := finish(); err != nil {
				m.Fatal(err)
			}
		}
		for i := range cells {
			if *got[i] != want[i] {
				m.Fatalf("cell %v, read with others:\n got %+v\nwant %+v", cells[i], *got[i], want[i])
			}
		}
		listed, err := list()
		for _, e := range events {
			at := e.Time.Second()
			if _, found := slices.BinarySearch(listed, e.Cell); err != nil || !found && !e.Origin.Echo() && end-longest <= at && at < end {
				m.Fatalf("the cell of %+v is not listed at present%+d: %v", e, end-m.present, err)
			}
		}
	})
}

// The cells are more than one recount takes, and their actors more than its table holds.
func TestManyPastWindowsAreListedAndReadTogetherAfterTheirCellsLeftMemory(t *testing.T) {
	random, disk := rand.New(rand.NewPCG(5, 6)), newMemoryDisk()
	r := mustLoad(t, nil, disk)
	r.LimitRecounts(&RecountSpace{Each: 64 << 10})
	r.Advance(testStart, testStart)
	events := crowdAt(random, testStart, 20_000, 2*maxRecountKeys, 500)
	r.Apply(events)
	for now := testStart; r.live.cells.count() > 0; now += 15 {
		r.Advance(now, now)
		mustSave(t, r, disk)
	}
	const end = testStart + 800
	cells, err := r.List(end, func(event.Cell) bool { return true })()
	if err != nil || len(cells) <= maxRecountKeys {
		t.Fatalf("%d cells are listed: %v", len(cells), err)
	}
	got := make([]*Reading, len(cells))
	for i := range got {
		got[i] = new(Reading)
	}
	if err := r.ReadAll(cells, end, got)(); err != nil {
		t.Fatal(err)
	}
	for i, cell := range cells {
		if want := bruteForce(events, cell, end); *got[i] != want {
			t.Fatalf("cell %v:\n got %+v\nwant %+v", cell, *got[i], want)
		}
	}
}
