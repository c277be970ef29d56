package client_test

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/uber/h3-go/v4"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/route"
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
	const begun = 4 // as many as a node may owe, so that none is held back by the others
	inMadeUpTime(t, client.Config{Patience: 20 * time.Second}, func(t *testing.T, ctx context.Context, f *fakeCluster, c *client.Client) {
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
	})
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
	inMadeUpTime(t, client.Config{Patience: 20 * time.Second}, func(t *testing.T, ctx context.Context, f *fakeCluster, c *client.Client) {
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
	})
}

func TestClosingTheClientEndsAWideRead(t *testing.T) {
	inMadeUpTime(t, client.Config{Patience: 20 * time.Second}, func(t *testing.T, ctx context.Context, f *fakeCluster, c *client.Client) {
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
	})
}

func TestWideReadsThatOverlapShareCalls(t *testing.T) {
	const readers = 100
	inMadeUpTime(t, client.Config{Patience: 20 * time.Second, GatherReads: 100 * time.Millisecond}, func(t *testing.T, ctx context.Context, f *fakeCluster, c *client.Client) {
		var reads sync.WaitGroup
		for i := range readers {
			cells := cellsOfEveryNode()[i:][:60]
			reads.Go(func() {
				got, err := c.Cells(ctx, cells, client.ReadOptions{})
				if err != nil || !slices.EqualFunc(got, cells, func(a *apiv1.Cell, cell client.Cell) bool { return a.Cell == cell.String() }) {
					t.Errorf("read %d did not get its own cells: %v", i, err)
				}
			})
		}
		if reads.Wait(); f.regions[0][0].answeredMany.Load() > readers/2 {
			t.Errorf("%d reads took %d calls of one node", readers, f.regions[0][0].answeredMany.Load())
		}
	})
}

func TestWideReadsDoNotPileUpBehindASlowNode(t *testing.T) {
	t.Run("windows", func(t *testing.T) {
		expectNoPileUp(t, func(ctx context.Context, c *client.Client, cells []client.Cell) error {
			_, err := c.Cells(ctx, cells, client.ReadOptions{})
			return err
		})
	})
	t.Run("prices", func(t *testing.T) {
		expectNoPileUp(t, func(ctx context.Context, c *client.Client, cells []client.Cell) error {
			_, err := c.Multipliers(ctx, cells)
			return err
		})
	})
}

func expectNoPileUp(t *testing.T, read func(context.Context, *client.Client, []client.Cell) error) {
	const readers = 3000
	inMadeUpTime(t, client.Config{Patience: time.Minute}, func(t *testing.T, ctx context.Context, f *fakeCluster, c *client.Client) {
		f.regions[0][1].frozen.Store(true)
		cells := cellsOfEveryNode()[:60]
		var reads sync.WaitGroup
		var neverBegun atomic.Int64
		brief, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		for range readers {
			reads.Go(func() {
				if err := read(brief, c, cells); strings.Contains(err.Error(), "too many earlier reads") {
					neverBegun.Add(1)
				}
			})
		}
		if reads.Wait(); neverBegun.Load() == 0 {
			t.Error("every read was begun")
		}
		f.regions[0][1].frozen.Store(false)
		if err := read(ctx, c, cells); err != nil {
			t.Errorf("afterwards: %v", err)
		}
	})
}

func TestAWidePriceReadGivesANodeTimeToClearItsArrears(t *testing.T) {
	const wide, nodes = 16, 3
	inMadeUpTime(t, client.Config{Patience: 20 * time.Second}, func(t *testing.T, ctx context.Context, f *fakeCluster, c *client.Client) {
		f.each(0, func(n *fakeNode) { n.price.Store(&apiv1.Multiplier{Epoch: 1}) })
		f.refusesLarge.Store(1)
		for range wide {
			go c.Cells(ctx, slices.Repeat(cellsOfEveryNode(), 2), client.ReadOptions{})
		}
		for ctx.Err() == nil && f.refusesLarge.Load() < 2*wide*nodes {
			time.Sleep(time.Millisecond)
		}
		began := time.Now()
		prices, err := c.Multipliers(ctx, cellsOfEveryNode())
		if waited := time.Since(began); err != nil || prices[0].Err.Reason != client.Overloaded || waited < route.PartPatience {
			t.Errorf("it gave up after %v: %v", waited, err)
		}
	})
}
