package gateway

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/ingest"
	"github.com/twinsurge/twinsurge/internal/log/shard"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/state/replica"
)

// unloaded is the state of a node that has just started.
type unloaded struct{ State }

func (unloaded) Read(event.Cell, event.Second, *replica.Reading) error { return errElsewhere }

func TestARegionThatIsLoadingSpendsLittleOnRefusingReads(t *testing.T) {
	// Only a node that has nothing to give sends readers away: the client library then asks it for no cell at all.
	for starting, retryAfter := range map[bool]string{true: "1", false: ""} {
		inMadeUpTime(t, func(t *testing.T) {
			w := newWorld(t, func(c *Config) {
				c.State, c.Admission, c.Starting = unloaded{c.State}, admission.New(4, 1<<20), func() bool { return starting }
			})
			n, loading := w.nodes[0][0], w.view[0].Successor()
			for i := range loading.Members {
				loading.Members[i].Warming = true
			}
			n.SetView(&plan.View{Local: loading})
			const most = 4000 // a tenth of four cores, at 100 µs each
			for start, refusals := time.Now(), 0; time.Since(start) < time.Second; refusals++ {
				res, body := n.curl(t, "/v1/cells/"+testCell.String(), "")
				if res.StatusCode != http.StatusServiceUnavailable || res.Header.Get("Retry-After") != retryAfter {
					t.Fatal(res.Status, res.Header, body)
				}
				if refusals > most+2 {
					t.Fatalf("a client that comes straight back was refused %d times in %v", refusals, time.Since(start))
				}
			}
		})
	}
}

// unpublished is the state of a node that has started in a cut, and waits for its twin.
type unpublished struct{ Prices }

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
		if got, most := appends.Load(), replicas*(senders+1+int64(time.Since(start)/refusalTTL)); got > most {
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
		w.set(func() { w.refusing[s] = refusal.Exhausted(ingest.Intake, "no") })
		start, batch := time.Now(), packed("a", 0, someEvents(1))
		for range 200 {
			if _, err := w.nodes[0][0].send(batch); reasonOf(err) != refusal.Overloaded {
				t.Fatalf("got %v", err)
			}
		}
		// A machine that is slow enough has each request hedged to both followers.
		if got, most := appends.Load(), 3*(1+int64(time.Since(start)/refusalTTL)); got > most {
			t.Errorf("the logs were asked %d times; want at most %d", got, most)
		}
		w.set(func() { clear(w.refusing) })
		eventually(t, "events are taken again", func() bool {
			_, err := w.nodes[0][0].send(batch)
			return err == nil
		})
	})
}
