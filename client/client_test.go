package client_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/event"
)

const someCell client.Cell = 0x892a100d2c3ffff

func someEvents(n int) []client.Event {
	events := make([]client.Event, n)
	for i := range events {
		events[i] = client.Event{Time: 1, Cell: someCell, Actor: uint64(i)}
	}
	return events
}

// someCells returns up to 2,401 different cells of one zone.
func someCells(n int) []client.Cell {
	cells := make([]client.Cell, n)
	for i := range cells {
		digits := client.Cell(i%7 | i/7%7<<3 | i/49%7<<6 | i/343<<9)
		cells[i] = someCell&^(0o7777<<18) | digits<<18
	}
	return cells
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// patient keeps a busy test machine from looking like a frozen node.
var patient = client.Config{Patience: time.Minute}

func TestBatchIsSplitAtPagesAndSentStraightToEachLeader(t *testing.T) {
	ctx, f, c := dial(t, patient)
	const first, count = 65000, 140_000
	must(c.Send(ctx, client.Batch{Source: "s", FirstSeq: first, Events: someEvents(count)}))
	for i := range uint64(count) {
		if e, ok := f.events[identity{"s", first + i}]; !ok || e.Actor != i {
			t.Fatalf("seq %d holds %+v", first+i, e)
		}
	}
	f.each(0, func(n *fakeNode) {
		if n.misrouted.Load() > 0 {
			t.Errorf("node %d got events of a shard that it doesn't lead", n.index)
		}
	})
}

func TestSourcesShareRequestsButNotFailures(t *testing.T) {
	ctx, f, c := dial(t, client.Config{Patience: time.Minute, GatherWrites: time.Second})
	var sending sync.WaitGroup
	for i := range 300 {
		events := someEvents(1)
		var want client.Reason
		if i == 150 {
			events[0].Time, want = -1, client.TooOld
		}
		sending.Go(func() {
			if _, err := c.Send(ctx, client.Batch{Source: fmt.Sprint(i), Events: events}); client.ReasonOf(err) != want {
				t.Errorf("source %d: got %v, want %q", i, err, want)
			}
		})
	}
	sending.Wait()
	if f.stored() != 299 || f.sends(0) > 60 {
		t.Errorf("%d events stored in %d requests", f.stored(), f.sends(0))
	}
}

func TestSendGoesAroundFaults(t *testing.T) {
	freeze := func(n *fakeNode) { n.frozen.Store(true) }
	unavailable := func(n *fakeNode) { n.refusal.Store(new(client.Unavailable)) }
	for name, test := range map[string]struct {
		fault  func(*fakeNode)
		nodes  int
		region string
	}{
		"dead node": {(*fakeNode).kill, 1, "east"}, "frozen node": {freeze, 1, "east"}, "useless node": {unavailable, 1, "east"},
		"dead region": {(*fakeNode).kill, 3, "west"}, "frozen region": {freeze, 3, "west"}, "useless region": {unavailable, 3, "west"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, f, c := dial(t, client.Config{Patience: time.Second})
			for _, n := range f.regions[0][:test.nodes] {
				test.fault(n)
			}
			for i := range 6 {
				if ack := must(c.Send(ctx, client.Batch{Source: fmt.Sprint(i), Events: someEvents(1)})); ack.Region != test.region {
					t.Errorf("stored in %s", ack.Region)
				}
			}
		})
	}
}

func TestPinnedClientStaysInItsRegion(t *testing.T) {
	inMadeUpTime(t, client.Config{Region: "west", Pinned: true}, func(t *testing.T, ctx context.Context, f *fakeCluster, c *client.Client) {
		f.each(1, (*fakeNode).kill)
		ctx, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
		defer cancel()
		if _, err := c.Send(ctx, client.Batch{Source: "s", Events: someEvents(1)}); !errors.Is(err, context.DeadlineExceeded) || f.sends(0) > 0 {
			t.Errorf("got %v after %d requests to the east", err, f.sends(0))
		}
	})
}

func TestOverloadPushesBackAndLosesNothing(t *testing.T) {
	inMadeUpTime(t, client.Config{Patience: time.Minute, MaxBufferedEvents: 100}, func(t *testing.T, ctx context.Context, f *fakeCluster, c *client.Client) {
		f.each(0, func(n *fakeNode) { n.refusal.Store(new(client.Overloaded)) })
		p := c.NewProducer(client.ProducerConfig{BatchEvents: 100})
		began, taken := time.Now(), 0
		brief, cancel := context.WithTimeout(ctx, 1500*time.Millisecond)
		defer cancel()
		for ; taken < 10_000; taken += 100 {
			if _, err := p.Produce(brief, someEvents(100)...); err != nil {
				break
			}
		}
		if sends := f.sends(0); taken > 200 || sends > 1+int64(time.Since(began)/time.Second) || f.sends(1) > 0 {
			t.Errorf("took %d events and made %d requests", taken, sends)
		}
		f.each(0, func(n *fakeNode) { n.refusal.Store(nil) })
		if err := p.Flush(ctx); err != nil || f.stored() != taken {
			t.Errorf("%d of %d events stored: %v", f.stored(), taken, err)
		}
	})
}

func TestAWaitThatEndsSaysWhatRanOut(t *testing.T) {
	inMadeUpTime(t, client.Config{Patience: time.Minute, MaxBufferedEvents: 2}, func(t *testing.T, ctx context.Context, f *fakeCluster, c *client.Client) {
		f.each(0, func(n *fakeNode) { n.refusal.Store(new(client.DiskFull)) })
		p := c.NewProducer(client.ProducerConfig{})
		receipt := must(p.Produce(ctx, someEvents(1)...))
		send := func(events int) func(context.Context) error {
			return func(ctx context.Context) error {
				_, err := c.Send(ctx, client.Batch{Source: "s", Events: someEvents(events)})
				return err
			}
		}
		for name, wait := range map[string]func(context.Context) error{"Send": send(1), "Send, for room": send(2), "Flush": p.Flush,
			"Wait": func(ctx context.Context) error {
				_, err := receipt.Wait(ctx)
				return err
			}} {
			brief, cancel := context.WithCancel(ctx)
			go func(before int64) {
				for f.sends(0) < before+3 && ctx.Err() == nil {
					time.Sleep(time.Millisecond)
				}
				cancel()
			}(f.sends(0))
			if err := wait(brief); !errors.Is(err, context.Canceled) || client.ReasonOf(err) != client.DiskFull {
				t.Errorf("%s: got %v", name, err)
			}
		}
	})
}

func TestCloseSettlesWhatIsPending(t *testing.T) {
	ctx, f, c := dial(t, patient)
	f.each(0, func(n *fakeNode) { n.frozen.Store(true) })
	receipt := must(c.NewProducer(client.ProducerConfig{}).Produce(ctx, someEvents(1)...))
	time.AfterFunc(100*time.Millisecond, c.Close)
	if _, err := receipt.Wait(ctx); !errors.Is(err, client.ErrClosed) {
		t.Errorf("got %v", err)
	}
}

func TestCellsComeBackInOrder(t *testing.T) {
	ctx, _, c := dial(t, patient)
	cells := someCells(2400)
	for i, answer := range must(c.Cells(ctx, cells, client.ReadOptions{})) {
		if answer.Cell != cells[i].String() {
			t.Fatalf("answer %d is for %s, not %s", i, answer.Cell, cells[i])
		}
	}
}

func TestReadsGoAroundAFrozenReplica(t *testing.T) {
	inMadeUpTime(t, client.Config{}, func(t *testing.T, ctx context.Context, f *fakeCluster, c *client.Client) {
		f.regions[0][0].frozen.Store(true)
		ctx, cancel := context.WithTimeout(ctx, 9*time.Second) // before any attempt is given up
		defer cancel()
		cells := someCells(49)
		for i, answer := range must(c.Cells(ctx, cells, client.ReadOptions{})) {
			if alone := must(c.Cell(ctx, cells[i], client.ReadOptions{})); answer.Cell != cells[i].String() || alone.Cell != answer.Cell {
				t.Errorf("the answers for %s are for %s and %s", cells[i], answer.Cell, alone.Cell)
			}
		}
	})
}

func (f *fakeCluster) publish(region int, epoch, version uint64) {
	f.each(region, func(n *fakeNode) { n.price.Store(&apiv1.Multiplier{Epoch: epoch, Version: version}) })
}

func TestMultiplierIsFetchedFromTheOwnerInACut(t *testing.T) {
	ctx, f, c := dial(t, patient)
	if prices := must(c.Multipliers(ctx, someCells(1))); prices[0].Err.Reason != client.NotOwner {
		t.Errorf("with no owner, got %+v", prices[0])
	}
	f.publish(1, 2, 7)
	if prices := must(c.Multipliers(ctx, someCells(1))); prices[0].GetVersion() != 7 {
		t.Errorf("got %+v", prices[0])
	}
}

// Order must hold whether the cell is still remembered or long forgotten.
func TestMultipliersNeverGoBack(t *testing.T) {
	for _, remembered := range []int{1, 1 << 20} {
		ctx, f, c := dial(t, client.Config{Patience: time.Minute, RememberedCells: remembered})
		f.publish(0, 5, 7)
		must(c.Multiplier(ctx, someCell))
		must(c.Multipliers(ctx, someCells(2000)))

		for _, version := range []uint64{6, 0, 8} { // a trailing stream, which breaks on the way
			if version == 0 {
				f.stream <- nil
			} else {
				f.stream <- &apiv1.Multiplier{Cell: someCell.String(), Epoch: 5, Version: version}
			}
		}
		next, stop := iter.Pull2(c.Watch(ctx, 0))
		if m, err, _ := next(); err != nil || m.Version < 7 {
			t.Errorf("remembering %d cells, the watch gave %v, %v", remembered, m, err)
		}
		stop()

		must(c.Multipliers(ctx, someCells(2000)))
		f.publish(0, 4, 9) // an owner that was taken over, and doesn't know
		f.publish(1, 5, 8)
		if m := must(c.Multiplier(ctx, someCell)); m.Epoch != 5 {
			t.Errorf("remembering %d cells, a read gave %v", remembered, m)
		}
	}
}

// The surge lay in a socket while a cap was set, and at first no owner answers.
func TestAWatchReplacesAnOldSurgeWithARead(t *testing.T) {
	ctx, f, c := dial(t, patient)
	next, stop := iter.Pull2(c.Watch(ctx, 0))
	defer stop()
	old, other := time.Now().Add(-1100*time.Millisecond).UnixMilli(), someCells(2)[1].String()
	f.stream <- &apiv1.Multiplier{Cell: someCell.String(), Multiplier: 3.4, Epoch: 5, Version: 7, PublishedMs: old}
	f.stream <- &apiv1.Multiplier{Cell: other, Multiplier: 1, Epoch: 5, Version: 1, PublishedMs: old}
	f.stream <- &apiv1.Multiplier{Cell: other, Multiplier: 1.2, Epoch: 5, Version: 2, PublishedMs: time.Now().Add(time.Hour).UnixMilli()}
	f.stream <- &apiv1.Multiplier{Cell: someCell.String(), Multiplier: 3.5, Epoch: 5, Version: 9, PublishedMs: time.Now().UnixMilli(), VoidMs: &old}
	for _, version := range []uint64{1, 2} {
		if m, err, _ := next(); m.GetCell() != other || m.Version != version {
			t.Fatalf("the watch gave %v, %v", m, err)
		}
	}
	defer time.AfterFunc(200*time.Millisecond, func() { f.publish(0, 6, 8) }).Stop()
	if m, err, _ := next(); m.GetCell() != someCell.String() || m.Version != 8 {
		t.Errorf("the watch gave %v, %v", m, err)
	}
}

func TestWritesComeHomeWhenTheirRegionRecovers(t *testing.T) {
	ctx, f, c := dial(t, patient)
	batch := client.Batch{Source: "s", Events: someEvents(1)}
	f.each(0, func(n *fakeNode) { n.refusal.Store(new(client.Unavailable)) })
	must(c.Send(ctx, batch))
	f.each(0, func(n *fakeNode) { n.refusal.Store(nil) })
	for must(c.Send(ctx, batch)).Region != "east" { // or ctx ends
	}
}

func TestNoWriteWaitsWhileTheWayHomeIsTried(t *testing.T) {
	inMadeUpTime(t, patient, func(t *testing.T, ctx context.Context, f *fakeCluster, c *client.Client) {
		batch := client.Batch{Source: "s", Events: someEvents(1)}
		f.each(0, func(n *fakeNode) { n.refusal.Store(new(client.Unavailable)) })
		must(c.Send(ctx, batch))
		f.each(0, func(n *fakeNode) { n.leaderless.Store(true) })
		for tried := f.sends(0); f.sends(0) < tried+3; {
			ctx, cancel := context.WithTimeout(ctx, 8*time.Second) // less than the client lets a node hold a write
			_, err := c.Send(ctx, batch)
			if cancel(); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestNoWriteWaitsForAShardThatComesBackLast(t *testing.T) {
	inMadeUpTime(t, patient, func(t *testing.T, ctx context.Context, f *fakeCluster, c *client.Client) {
		sourceOf := func(shard event.Shard) (source string) {
			for source = "s"; event.ShardOf(source, 0, fakeShards) != shard; source += "s" {
			}
			return source
		}
		early, late := client.Batch{Source: sourceOf(0), Events: someEvents(1)}, client.Batch{Source: sourceOf(fakeShards - 1), Events: someEvents(1)}
		f.each(0, func(n *fakeNode) { n.refusal.Store(new(client.Unavailable)) })
		must(c.Send(ctx, late))
		f.lateShard.Store(true)
		f.each(0, func(n *fakeNode) { n.refusal.Store(nil) })

		ctx, cancel := context.WithTimeout(ctx, 8*time.Second) // less than the client lets a node hold a write
		defer cancel()
		for range 3 { // one node leads both, so they share a request
			if err := c.SendAsync(ctx, early, func(client.Ack, error) {}); err != nil {
				t.Fatal(err)
			}
			if _, err := c.Send(ctx, late); err != nil {
				t.Fatal(err)
			}
		}
		if ack, err := c.Send(ctx, early); err != nil || ack.Region != "east" {
			t.Errorf("a write for the shard that is back got %v, %v", ack, err)
		}
	})
}

func TestAnOverloadWaitsInTheClient(t *testing.T) {
	ctx, f, c := dial(t, patient)
	f.mu.Lock() // no write is answered
	acks := make(chan error, 20)
	for range cap(acks) {
		if err := c.SendAsync(ctx, client.Batch{Source: "s", Events: someEvents(30_000)}, func(_ client.Ack, err error) { acks <- err }); err != nil {
			t.Error(err)
		}
	}
	time.Sleep(300 * time.Millisecond)
	if sends := f.sends(0); sends > 3 {
		t.Errorf("%d large requests were out at one node", sends)
	}
	f.mu.Unlock()
	for range cap(acks) {
		if err := <-acks; err != nil {
			t.Error(err)
		}
	}
}

func TestSmallWritesBehindUnansweredOnesBecomeLarge(t *testing.T) {
	ctx, f, c := dial(t, client.Config{Patience: time.Minute, GatherWrites: time.Microsecond})
	f.mu.Lock() // no write is answered
	acks := make(chan error, 200)
	for range cap(acks) {
		if err := c.SendAsync(ctx, client.Batch{Source: "s", Events: someEvents(1)}, func(_ client.Ack, err error) { acks <- err }); err != nil {
			t.Error(err)
		}
		time.Sleep(time.Millisecond)
	}
	f.mu.Unlock()
	for range cap(acks) {
		if err := <-acks; err != nil {
			t.Error(err)
		}
	}
	if sends := f.sends(0); sends == 0 || sends > 40 {
		t.Errorf("%d batches took %d requests", cap(acks), sends)
	}
}

func TestASlowWatcherIsHandedNoReadThatHasAged(t *testing.T) {
	inMadeUpTime(t, patient, func(t *testing.T, ctx context.Context, f *fakeCluster, c *client.Client) {
		next, stop := iter.Pull2(c.Watch(ctx, 0))
		defer stop()
		cells := someCells(10)
		f.publish(0, 6, 8)
		f.stream <- &apiv1.Multiplier{Cell: cells[0].String(), Multiplier: 1, Epoch: 5, Version: 1}
		if m, err, _ := next(); !m.GetPartial() {
			t.Fatalf("a price with an old watermark came as %v, %v", m, err)
		}
		for _, cell := range cells {
			f.stream <- &apiv1.Multiplier{Cell: cell.String(), Multiplier: 3.4, Epoch: 5, Version: 7}
		}
		time.Sleep(200 * time.Millisecond) // so that they are read together
		next()
		f.publish(0, 6, 9)
		time.Sleep(1100 * time.Millisecond)
		for range cells[1:] {
			if m, err, _ := next(); m.GetVersion() != 9 {
				t.Fatalf("the watch gave %v, %v", m, err)
			}
		}
	})
}
