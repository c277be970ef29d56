package client_test

import (
	"context"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/uber/h3-go/v4"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/client"
)

func TestOverlappingSingleReadsShareRequests(t *testing.T) {
	inMadeUpTime(t, client.Config{GatherReads: 50 * time.Millisecond, Patience: 5 * time.Second}, func(t *testing.T, ctx context.Context, f *fakeCluster, c *client.Client) {
		f.each(0, func(n *fakeNode) { n.price.Store(&apiv1.Multiplier{Epoch: 1}) })
		cells := h3.Cell(0x862a100d7ffffff).Children(9)
		if _, err := c.Multiplier(ctx, client.Cell(cells[0])); err != nil { // learns the zone's owner
			t.Fatal(err)
		}
		var readers sync.WaitGroup
		for _, cell := range cells {
			readers.Go(func() {
				if got, err := c.Cell(ctx, client.Cell(cell), client.ReadOptions{}); err != nil || got.Cell != cell.String() {
					t.Errorf("%v: got %v, %v", cell, got, err)
				}
				if got, err := c.Multiplier(ctx, client.Cell(cell)); err != nil || got.Cell != cell.String() {
					t.Errorf("%v: got %v, %v", cell, got, err)
				}
			})
		}
		readers.Wait()
		if requests := f.requests.Load(); requests > int64(len(cells)) {
			t.Errorf("%d reads took %d requests", 2*len(cells), requests)
		}
	})
}

func TestReadsThatAreRefusedAtOnceDoNotAllAskAlone(t *testing.T) {
	const nodes, alone, rest, gap = 6, 16, 250 * time.Millisecond, 50 * time.Millisecond
	inMadeUpTime(t, client.Config{GatherReads: gap, Patience: 5 * time.Second}, func(t *testing.T, ctx context.Context, f *fakeCluster, c *client.Client) {
		f.loading.Store(true)
		var readers sync.WaitGroup
		start := time.Now()
		for _, cell := range h3.Cell(0x862a100d7ffffff).Children(10) {
			readers.Go(func() {
				if _, err := c.Cell(ctx, client.Cell(cell), client.ReadOptions{}); err != nil {
					t.Error(err)
				}
			})
		}
		time.Sleep(time.Second)
		f.loading.Store(false)
		elapsed := time.Since(start)
		readers.Wait()
		if got, most := f.refusedAlone.Load(), int64(nodes*(alone*(1+elapsed/rest)+1+elapsed/gap)); got > most {
			t.Errorf("%d cells were asked for alone in %v; want at most %d", got, elapsed, most)
		}
	})
}

func TestAStartingNodeIsSentNoReadsForAsLongAsItAsks(t *testing.T) {
	const nodes = 6
	inMadeUpTime(t, patient, func(t *testing.T, ctx context.Context, f *fakeCluster, c *client.Client) {
		f.starting.Store(true)
		cells := []client.Cell{client.Cell(h3.Cell(0x862a100d7ffffff).Children(9)[0])}
		var readers sync.WaitGroup
		start := time.Now()
		for range 50 {
			readers.Go(func() {
				if _, err := c.Cells(ctx, cells, client.ReadOptions{MinWatermark: 1}); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		if _, err := c.Send(ctx, client.Batch{Source: "s", Events: someEvents(1)}); err != nil {
			t.Error(err)
		}
		f.starting.Store(false)
		elapsed := time.Since(start)
		readers.Wait()
		if got, most := f.sentAway.Load(), 5*nodes*int64(1+elapsed/time.Second); got == 0 || got > most { // a few overlap the first refusal
			t.Errorf("%d reads were sent away in %v; want at most %d", got, elapsed, most)
		}
	})
}

func TestReadsThatWaitForADeadRegionLeaveItToTheProbes(t *testing.T) {
	ctx, f, c := dial(t, client.Config{Pinned: true})
	var calls atomic.Int64
	f.each(0, func(n *fakeNode) {
		n.kill()
		hangsUp, err := net.Listen("tcp", n.server.Listener.Addr().String())
		if err != nil {
			t.Skip(err)
		}
		t.Cleanup(func() { hangsUp.Close() })
		go func() {
			for conn, err := hangsUp.Accept(); err == nil; conn, err = hangsUp.Accept() {
				calls.Add(1)
				conn.Close()
			}
		}()
	})
	for _, cell := range someCells(2401) {
		go c.Cell(ctx, cell, client.ReadOptions{})
	}
	const probes = 3 * 10 // in a second
	for n := int64(0); n == 0 || n > 2*probes; n = calls.Swap(0) {
		if time.Sleep(time.Second); ctx.Err() != nil {
			t.Fatalf("its nodes are still called %d times a second", n)
		}
	}
}

func TestANodeThatTakesFewCallsGetsFullerOnes(t *testing.T) {
	const reads, gap = 1000, 4 * time.Millisecond
	inMadeUpTime(t, client.Config{Patience: 5 * time.Second}, func(t *testing.T, ctx context.Context, f *fakeCluster, c *client.Client) {
		f.readGap.Store(int64(8 * gap))
		cell := client.Cell(h3.Cell(0x862a100d7ffffff).Children(9)[0])
		var readers sync.WaitGroup
		var answered atomic.Int64
		for range reads {
			readers.Go(func() {
				once, cancel := context.WithTimeout(ctx, time.Second) // which ends before a retry
				defer cancel()
				if _, err := c.Cell(once, cell, client.ReadOptions{}); err == nil {
					answered.Add(1)
				}
			})
			time.Sleep(gap)
		}
		if readers.Wait(); answered.Load() < reads/2 {
			t.Errorf("%d of %d reads were answered", answered.Load(), reads)
		}
		t.Log(answered.Load())
	})
}

func TestReadsThatWaitForASlowNodeStartNoGoroutines(t *testing.T) {
	inMadeUpTime(t, client.Config{Patience: 20 * time.Second}, func(t *testing.T, ctx context.Context, f *fakeCluster, c *client.Client) {
		f.each(0, func(n *fakeNode) { n.frozen.Store(true) })
		cells, before := someCells(2401), runtime.NumGoroutine()
		for _, cell := range cells {
			go c.Cell(ctx, cell, client.ReadOptions{})
		}
		time.Sleep(300 * time.Millisecond)
		if started := runtime.NumGoroutine() - before - len(cells); started > len(cells)/2 {
			t.Errorf("%d reads have started %d goroutines", len(cells), started)
		}
	})
}
