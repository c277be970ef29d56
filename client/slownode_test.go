package client_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/client"
)

// timeWideReads makes 200 reads of every node's cells a second, for 10 s. It returns their times, the shortest first.
func timeWideReads(t *testing.T, ctx context.Context, c *client.Client) []time.Duration {
	cells, took := cellsOfEveryNode()[:60], make([]time.Duration, 2000)
	var reads sync.WaitGroup
	for i := range took {
		time.Sleep(5 * time.Millisecond)
		reads.Go(func() {
			began := time.Now()
			if _, err := c.Cells(ctx, cells, client.ReadOptions{}); err != nil {
				t.Errorf("read %d: %v", i, err)
			}
			took[i] = time.Since(began)
		})
	}
	reads.Wait()
	slices.Sort(took)
	t.Logf("p50 %v, p90 %v, p99 %v", took[1000], took[1800], took[1980])
	return took
}

func TestANodeThatRefusesSomeCallsHoldsBackNoOtherRead(t *testing.T) {
	inMadeUpTime(t, client.Config{Pinned: true}, func(t *testing.T, ctx context.Context, f *fakeCluster, c *client.Client) {
		f.each(0, func(n *fakeNode) { n.delay.Store(int64(10 * time.Millisecond)) })
		f.regions[0][1].refusesOneIn.Store(3)
		if took := timeWideReads(t, ctx, c); took[len(took)/2] > 150*time.Millisecond {
			t.Errorf("half of the reads were held back, for %v or more", took[len(took)/2])
		}
	})
}

func TestReadsThatPileUpAtOneNodeHoldBackNoReadOfOthers(t *testing.T) {
	inMadeUpTime(t, client.Config{Patience: time.Minute}, func(t *testing.T, ctx context.Context, f *fakeCluster, c *client.Client) {
		const slow = 1
		f.each(0, func(n *fakeNode) { n.price.Store(&apiv1.Multiplier{Epoch: 1}) })
		f.regions[0][slow].frozen.Store(true)
		for range 3000 {
			go c.Cells(ctx, cellsOfEveryNode()[:60], client.ReadOptions{})
		}
		time.Sleep(time.Second)
		others := slices.DeleteFunc(cellsOfEveryNode(), func(cell client.Cell) bool { return c.RangeOf(cell)%3 == slow })[:60]
		brief, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		if _, err := c.Cells(brief, others, client.ReadOptions{}); err != nil {
			t.Errorf("windows: %v", err)
		}
		if _, err := c.Multipliers(brief, others); err != nil {
			t.Errorf("multipliers: %v", err)
		}
	})
}

func TestAReadOfWindowsAsksNoStandby(t *testing.T) {
	inMadeUpTime(t, client.Config{}, func(t *testing.T, ctx context.Context, f *fakeCluster, c *client.Client) {
		of := func(id int) client.Cell {
			cells := cellsOfEveryNode()
			return cells[slices.IndexFunc(cells, func(cell client.Cell) bool { return c.RangeOf(cell) == id })]
		}
		// Node 1 publishes range 1, and is the standby of range 0.
		if _, err := c.Cells(ctx, []client.Cell{of(1), of(0)}, client.ReadOptions{}); err != nil || f.regions[0][0].answeredMany.Load() != 1 {
			t.Errorf("the publisher of range 0 was not asked: %v", err)
		}
	})
}
