package client_test

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/uber/h3-go/v4"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/client"
)

func overloadedForASecond() *connect.Error {
	err := refuse(client.Overloaded)
	err.Meta().Set("Retry-After", "1")
	return err
}

func cellsOfEveryNode() (cells []client.Cell) {
	for _, parent := range h3.Cell(0x832a10fffffffff).Children(6) {
		cells = append(cells, client.Cell(parent.CenterChild(9)))
	}
	return cells
}

func TestAWideReadWastesNoNodesWorkOnAnothersRefusal(t *testing.T) {
	const begun = 8
	ctx, f, c := dial(t, client.Config{Patience: 20 * time.Second})
	busy, idle := f.regions[0][1], f.regions[0][0]
	busy.refusesNext.Store(math.MaxInt64)
	var reads sync.WaitGroup
	for range begun {
		reads.Go(func() {
			if _, err := c.Cells(ctx, cellsOfEveryNode(), client.ReadOptions{}); err != nil {
				t.Error(err)
			}
		})
	}
	for ctx.Err() == nil && (idle.answeredMany.Load() < begun || busy.refusesNext.Load() > math.MaxInt64-2*begun) {
		time.Sleep(time.Millisecond)
	}
	brief, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	if _, err := c.Cells(brief, cellsOfEveryNode(), client.ReadOptions{}); err == nil {
		t.Error("a read behind those was answered")
	}
	busy.refusesNext.Store(0)
	if reads.Wait(); idle.answeredMany.Load() != begun {
		t.Errorf("for %d whole answers, a node gave %d parts", begun, idle.answeredMany.Load())
	}
}

func TestThePricesOfAnOverloadedNodeFailAlone(t *testing.T) {
	ctx, f, c := dial(t, client.Config{Patience: 20 * time.Second})
	f.each(0, func(n *fakeNode) { n.price.Store(&apiv1.Multiplier{Epoch: 1}) })
	f.regions[0][1].refusesNext.Store(math.MaxInt64)
	cells := cellsOfEveryNode()
	prices, err := c.Multipliers(ctx, cells)
	given, refused := 0, 0
	for _, p := range prices {
		if p.Multiplier != nil {
			given++
		} else if p.Err.Reason == client.Overloaded {
			refused++
		}
	}
	if err != nil || given == 0 || refused == 0 || given+refused != len(cells) {
		t.Errorf("%d prices were given and %d refused: %v", given, refused, err)
	}
}

func TestSmallReadsPassTheWideOnesThatANodeOwes(t *testing.T) {
	const wide, nodes = 16, 3
	ctx, f, c := dial(t, client.Config{Patience: 20 * time.Second})
	f.each(0, func(n *fakeNode) { n.price.Store(&apiv1.Multiplier{Epoch: 1}) })
	f.refusesLarge.Store(1)
	for range wide {
		go c.Cells(ctx, slices.Repeat(cellsOfEveryNode(), 2), client.ReadOptions{})
	}
	for ctx.Err() == nil && f.refusesLarge.Load() < 2*wide*nodes {
		time.Sleep(time.Millisecond)
	}
	few := cellsOfEveryNode()[:16]
	if prices, err := c.Multipliers(ctx, few); err != nil || slices.ContainsFunc(prices, func(p client.Price) bool { return p.Err != nil }) {
		t.Fatalf("a few prices were not all given: %v", err)
	}
	if _, err := c.Cells(ctx, few, client.ReadOptions{}); err != nil {
		t.Error(err)
	}
}

func TestClosingTheClientEndsAWideRead(t *testing.T) {
	ctx, f, c := dial(t, client.Config{Patience: 20 * time.Second})
	busy := f.regions[0][1]
	busy.refusesNext.Store(math.MaxInt64)
	ended := make(chan error)
	go func() {
		_, err := c.Cells(ctx, cellsOfEveryNode(), client.ReadOptions{})
		ended <- err
	}()
	for ctx.Err() == nil && busy.refusesNext.Load() == math.MaxInt64 {
		time.Sleep(time.Millisecond)
	}
	c.Close()
	if err := <-ended; !errors.Is(err, client.ErrClosed) {
		t.Fatalf("the read ended with %v", err)
	}
}
