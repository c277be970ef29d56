package gateway

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/state/replica"
)

// crowd sends requests through a line, in made-up time.
type crowd struct {
	cores                    int64
	line                     *line
	running                  sync.WaitGroup
	served, refused, working atomic.Int64
}

func (c *crowd) send(t *testing.T, work time.Duration) {
	c.running.Go(func() {
		turn, ok := c.line.join(context.Background())
		if !ok {
			c.refused.Add(1)
			return
		}
		defer turn.end()
		if working := c.working.Add(1); working > c.cores {
			t.Errorf("%d requests work at once", working)
		}
		time.Sleep(work)
		c.working.Add(-1)
		c.served.Add(1)
	})
}

func (c *crowd) offer(t *testing.T, perSecond, seconds int) (served, refused int64) {
	for range perSecond * seconds {
		c.send(t, time.Millisecond)
		time.Sleep(time.Second / time.Duration(perSecond))
	}
	return c.served.Swap(0), c.refused.Swap(0)
}

func TestALineServesAtCapacityAndRefusesTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 2000
		c := crowd{cores: 2, line: newLine(2)}
		defer c.running.Wait()
		if served, refused := c.offer(t, 3*capacity, 5); served < 5*capacity*99/100 || refused < 5*capacity {
			t.Errorf("in the overload, served %d and refused %d", served, refused)
		}
		synctest.Wait()
		if waiting := len(c.line.newcomers); waiting > 3*capacity/4 {
			t.Errorf("%d are waiting", waiting)
		}
		c.offer(t, capacity/2, 1)
		if _, refused := c.offer(t, capacity/2, 2); refused > 0 {
			t.Errorf("after it, refused %d", refused)
		}
	})
}

func TestAStallRefusesNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := crowd{cores: 1, line: newLine(1)}
		defer c.running.Wait()
		c.send(t, time.Second)
		synctest.Wait()
		if _, refused := c.offer(t, 250, 4); refused > 0 {
			t.Errorf("refused %d", refused)
		}
	})
}

func TestRefusalsLeaveAtOnceUnlessTheyFlood(t *testing.T) {
	d, now := damper{cores: 1}, time.Now()
	for range 100 {
		if now = now.Add(10 * time.Millisecond); d.delay(1000, now, now) > 0 {
			t.Fatal("one refusal of a hundred a second was held")
		}
	}
	// A client that comes straight back.
	start, refusals := now, 0
	for ; now.Sub(start) < time.Second && refusals < 1e6; refusals++ {
		now = now.Add(d.delay(1000, now, now))
	}
	if cost := time.Duration(refusals) * turnOverhead; cost > time.Second/refusalShare {
		t.Errorf("%d refusals in a second", refusals)
	}
}

// unloaded is the state of a node that has just started.
type unloaded struct{ State }

func (unloaded) Read(event.Cell, event.Second, *replica.Reading) error { return errElsewhere }

func TestARegionThatIsLoadingSpendsLittleOnRefusingReads(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t, func(c *Config) { c.State = unloaded{c.State} })
		n, loading := w.nodes[0][0], w.view[0].Successor()
		for i := range loading.Members {
			loading.Members[i].Warming = true
		}
		n.SetView(&plan.View{Local: loading})
		most := n.damper.cores * int(time.Second/refusalShare/turnOverhead)
		for start, refusals := time.Now(), 0; time.Since(start) < time.Second; refusals++ {
			res, body := n.curl(t, "/v1/cells/"+testCell.String(), "")
			if res.StatusCode != http.StatusServiceUnavailable || refusals > 0 && res.Header.Get("Retry-After") != "1" {
				t.Fatal(res.Status, res.Header, body)
			}
			if refusals > most+2 {
				t.Fatalf("a client that comes straight back was refused %d times in %v", refusals, time.Since(start))
			}
		}
	})
}

// unpublished is the state of a node that has started in a cut, and waits for its twin.
type unpublished struct{}

func (unpublished) Multiplier(event.Cell) (board.Publication, error) {
	return board.Publication{}, errElsewhere
}

func TestARangeThatIsNotYetPublishedStillServesItsWindows(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t, func(c *Config) { c.Prices = unpublished{} })
		loading := w.view[0].Successor()
		for i := range loading.Members {
			loading.Members[i].Warming = true
		}
		for _, n := range w.nodes[0] {
			n.SetView(&plan.View{Local: loading})
			if res, body := n.curl(t, "/v1/cells/"+testCell.String()+"/multiplier", ""); res.StatusCode != http.StatusServiceUnavailable {
				t.Fatal(res.Status, body)
			}
			if res, body := n.curl(t, "/v1/cells/"+testCell.String(), ""); res.StatusCode != http.StatusOK {
				t.Fatal(n.Node, res.Status, body)
			}
		}
	})
}

// countedLog counts what reaches it.
type countedLog struct {
	Log
	appends *atomic.Int64
}

func (l countedLog) Append(s event.Shard, from admission.Client, spans []event.Span, done func(shard.Ack, error)) {
	l.appends.Add(1)
	l.Log.Append(s, from, spans, done)
}

func countedWorld(t *testing.T) (*world, *atomic.Int64) {
	appends := new(atomic.Int64)
	return newWorld(t, func(c *Config) { c.Log = countedLog{c.Log, appends} }), appends
}

func TestWaitingForALeaderCostsNoMoreForACrowd(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		const senders, replicas = 200, 3
		w, appends := countedWorld(t)
		w.set(func() { w.leader[0] = -1 })
		start := time.Now()
		var sending sync.WaitGroup
		for i := range uint64(senders) {
			sending.Go(func() {
				_, err := w.nodes[0][0].send(packed("a", i, someEvents(1)))
				for reasonOf(err) == refusal.Unavailable {
					_, err = w.nodes[0][0].send(packed("a", i, someEvents(1)))
				}
				if err != nil {
					t.Error(err)
				}
			})
		}
		time.Sleep(2 * time.Second)
		// Each may have left once before the first refusal came back.
		if got, most := appends.Load(), replicas*(senders+1+int64(time.Since(start)/rebuffSpan)); got > most {
			t.Errorf("events were carried to a replica %d times; want at most %d", got, most)
		}
		w.set(func() { w.leader[0] = 2 })
		if sending.Wait(); len(w.events()) != senders {
			t.Errorf("%d events were stored", len(w.events()))
		}
	})
}

func TestAnOverloadedLogIsLeftAlone(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w, appends := countedWorld(t)
		s := event.ShardOf("a", 0, w.cluster.Shards)
		w.set(func() { w.refusing[s] = refusal.New(refusal.Overloaded, "no") })
		start, batch := time.Now(), packed("a", 0, someEvents(1))
		for range 200 {
			if _, err := w.nodes[0][0].send(batch); reasonOf(err) != refusal.Overloaded {
				t.Fatalf("got %v", err)
			}
		}
		// A machine that is slow enough has each request hedged to both followers.
		if got, most := appends.Load(), 3*(1+int64(time.Since(start)/rebuffSpan)); got > most {
			t.Errorf("the logs were asked %d times; want at most %d", got, most)
		}
		w.set(func() { clear(w.refusing) })
		eventually(t, "events are taken again", func() bool {
			_, err := w.nodes[0][0].send(batch)
			return err == nil
		})
	})
}

func TestACrowdIsBoundedOnlyWhileTheNodeStarves(t *testing.T) {
	var c doorman
	c.watching.Store(true) // the test takes the samples
	admitted := func(arrivals int) (n int) {
		for range arrivals {
			if c.enter() {
				n++
			}
		}
		return n
	}
	c.adjust(starvedSamples - 1)
	if n := admitted(1000); n != 1000 {
		t.Fatalf("after a short stall, %d of 1000 were let in", n)
	}
	for starved := range 10 {
		c.adjust(starvedSamples + starved)
	}
	for range 1000 {
		c.leave()
	}
	if n := admitted(1000); n != leastCrowd {
		t.Fatalf("a starved node let in %d", n)
	}
	for range 4 * time.Second / crowdSampleEvery {
		c.adjust(0)
	}
	if n := admitted(1000); n != 1000 {
		t.Fatalf("four seconds later, %d of 1000 were let in", n)
	}
}
