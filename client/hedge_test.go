package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/uber/h3-go/v4"

	"github.com/twinsurge/twinsurge/client"
)

// cellsOfOneRange returns n cells whose first replica is the east's first node.
func cellsOfOneRange(n int) (cells []client.Cell) {
	for _, cell := range h3.Cell(0x862a100d7ffffff).Children(11) {
		if client.Cell(cell).Range(fakeRanges) == 0 && len(cells) < n {
			cells = append(cells, client.Cell(cell))
		}
	}
	return cells
}

// soon ends before a race does, which would give up on a frozen node without any hedge.
func soon(ctx context.Context, t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(ctx, 9*time.Second)
	t.Cleanup(cancel)
	return ctx
}

// With an hour's patience, only a hedge can get past the frozen node.
func TestASlowReplicaIsHedgedByTheOther(t *testing.T) {
	ctx, f, c := dial(t, client.Config{Patience: time.Hour})
	f.regions[0][0].frozen.Store(true)
	var cells []client.Cell
	for _, cell := range h3.Cell(0x862a100d7ffffff).Children(8) {
		cells = append(cells, client.Cell(cell))
	}
	for _, cell := range cells {
		if got, err := c.Cell(soon(ctx, t), cell, client.ReadOptions{}); err != nil || got.Cell != cell.String() {
			t.Fatalf("%v: got %v, %v", cell, got, err)
		}
	}
	answers, err := c.Cells(soon(ctx, t), cells, client.ReadOptions{})
	if err != nil {
		t.Fatal(err)
	}
	for i, cell := range cells {
		if answers[i].Cell != cell.String() {
			t.Errorf("answer %d is for %s, not %v", i, answers[i].Cell, cell)
		}
	}
}

func TestOnlyHedgesInVainStopAtTheirShareAndComeBackWithReads(t *testing.T) {
	ctx, f, c := dial(t, client.Config{Patience: time.Hour})
	cells, slow, other := cellsOfOneRange(1000), f.regions[0][0], f.regions[0][1]
	read := func(ctx context.Context) error {
		_, err := c.Cells(ctx, cells, client.ReadOptions{})
		return err
	}
	briefly := func() error {
		limited, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		return read(limited)
	}
	slow.frozen.Store(true)
	for range 8 {
		if err := read(soon(ctx, t)); err != nil {
			t.Fatal(err)
		}
	}
	inVain := func(reads int) {
		other.frozen.Store(true)
		defer other.frozen.Store(false)
		for range reads {
			briefly()
		}
	}
	inVain(3)
	if err := read(soon(ctx, t)); err != nil {
		t.Fatal("a fourth thousand cells were not hedged:", err)
	}
	if inVain(1); briefly() == nil {
		t.Fatal("a fifth thousand cells were hedged")
	}
	slow.frozen.Store(false)
	for quick := 0; quick < 16; {
		start := time.Now()
		if err := read(ctx); err != nil {
			t.Fatal(err)
		}
		if quick++; time.Since(start) > 300*time.Millisecond { // it may have been hedged, and spent what the others earned
			quick = 0
		}
	}
	slow.frozen.Store(true)
	if err := read(soon(ctx, t)); err != nil {
		t.Fatal(err)
	}
}
