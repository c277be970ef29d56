package gateway

import (
	"context"
	"encoding/json"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/forward"
	"github.com/twinsurge/twinsurge/internal/log/ingest"
	"github.com/twinsurge/twinsurge/internal/log/shard"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/state/replica"
	"github.com/twinsurge/twinsurge/internal/timing"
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

func (s unpublished) Multipliers(cells []event.Cell, answer func(int, board.Publication, error)) {
	oneByOne(s.Multiplier, cells, answer)
}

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
		if got, most := appends.Load(), replicas*(senders+1+int64(time.Since(start)/forward.RefusalTTL)); got > most {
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
		if got, most := appends.Load(), 3*(1+int64(time.Since(start)/forward.RefusalTTL)); got > most {
			t.Errorf("the logs were asked %d times; want at most %d", got, most)
		}
		w.set(func() { clear(w.refusing) })
		eventually(t, "events are taken again", func() bool {
			_, err := w.nodes[0][0].send(batch)
			return err == nil
		})
	})
}

// countedState counts the cells that are read.
type countedState struct {
	State
	reads *atomic.Int64
}

func (s countedState) Read(cell event.Cell, end event.Second, into *replica.Reading) error {
	s.reads.Add(1)
	return s.State.Read(cell, end, into)
}

// starve has a node find that reads are starving it, until the test ends.
func starve(t *testing.T, n *node) {
	var observing sync.WaitGroup
	t.Cleanup(observing.Wait)
	n.Admission.Observe(admission.Sample{Delay: time.Second, Lagging: true})
	n.Admission.Charge(admission.Flow{Priority: admission.Read}, time.Second/10)
	gone, giveUp := context.WithCancel(t.Context())
	giveUp()
	if n.Admission.Admit(gone, admission.Flow{Priority: admission.Read}, 0) == nil {
		t.Fatal("the flood has not begun")
	}
	observing.Go(func() {
		for sleep(t.Context(), timing.Poll) {
			n.Admission.Observe(admission.Sample{Delay: time.Second, Lagging: true})
		}
	})
}

func TestAnOverloadedNodeShedsReadsBeforeTheyCostAnythingAndTakesWrites(t *testing.T) {
	cell := testCell.String()
	for name, c := range map[string]struct {
		asked int // the overloaded node is 1, which holds every range
		path  string
	}{"its own": {1, "/v1/cells/" + cell}, "forwarded": {0, "/v1/cells/" + cell + "/multiplier"}} {
		inMadeUpTime(t, func(t *testing.T) {
			reads := new(atomic.Int64)
			w := newWorld(t, func(c *Config) { c.State = countedState{c.State, reads} })
			starve(t, w.nodes[0][1])
			var served, refused atomic.Int64
			var asking sync.WaitGroup
			for i := range 2000 {
				asking.Go(func() {
					start := time.Now()
					res := w.nodes[0][c.asked].from(t.Context(), greedy, c.path, nil)
					switch took := time.Since(start); {
					case res.Code == http.StatusOK:
						served.Add(1)
					case res.Code == http.StatusTooManyRequests && res.Header().Get("Retry-After") != "" && took < time.Second:
						refused.Add(1)
					default:
						t.Errorf("%s: after %v, %d %s", name, took, res.Code, res.Body)
					}
				})
				if time.Sleep(2 * time.Millisecond); i%200 == 199 {
					start := time.Now()
					if _, err := w.nodes[0][1].send(packed("a", uint64(i), someEvents(1))); err != nil || time.Since(start) > timing.Beat {
						t.Errorf("%s: a write took %v: %v", name, time.Since(start), err)
					}
				}
			}
			if asking.Wait(); served.Load() < 200 || refused.Load() < 20 || reads.Load() > served.Load() {
				t.Errorf("%s: %d reads were served and %d refused, and %d cells looked up", name, served.Load(), refused.Load(), reads.Load())
			}
		})
	}
}

func TestAFloodOfSingleReadsDoesNotShutOutShortListsFromTheSameAddress(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		n := newWorld(t).nodes[0][1]
		starve(t, n)
		var asking sync.WaitGroup
		for i := range 3000 {
			asking.Go(func() { n.from(t.Context(), greedy, "/v1/cells/"+testCell.String(), nil) })
			if time.Sleep(time.Millisecond); i%150 == 149 {
				asking.Go(func() {
					if res := n.from(t.Context(), greedy, "/v1/cells:read", strings.NewReader(`{"cells":["`+testCell.String()+`"]}`)); res.Code != http.StatusOK {
						t.Errorf("%d %s", res.Code, res.Body)
					}
				})
			}
		}
		asking.Wait()
	})
}

func TestAReadOnTheFastPathIsRefusedLikeAnyOtherWithinASecond(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		n := w.nodes[0][1]
		starve(t, n)
		time.Sleep(time.Second / 2)
		client := &http.Client{Transport: &http.Transport{DialContext: w.dial, MaxIdleConnsPerHost: 1000}}
		var refused atomic.Int64
		var asking sync.WaitGroup
		for range 1000 {
			asking.Go(func() {
				start := time.Now()
				res, err := client.Get(n.url + "/v1/cells/" + testCell.String())
				if err != nil {
					t.Error(err)
					return
				}
				defer res.Body.Close()
				var why struct{ Reason, Message string }
				if err := json.NewDecoder(res.Body).Decode(&why); err == nil && res.StatusCode == http.StatusOK {
					return
				}
				seconds, _ := strconv.Atoi(res.Header.Get("Retry-After"))
				refused.Add(1)
				if res.StatusCode != http.StatusTooManyRequests || seconds < 1 || seconds > 5 || res.Header.Get("Twinsurge-Reason") != why.Reason ||
					why.Reason != "overloaded" || why.Message != admission.ErrTooManyReads.Message || time.Since(start) >= time.Second {
					t.Error(res.Status, res.Header, why, time.Since(start))
				}
			})
			time.Sleep(time.Millisecond)
		}
		if asking.Wait(); refused.Load() < 500 {
			t.Errorf("%d reads were refused", refused.Load())
		}
	})
}

func TestEveryReadThatAStreamShedsIsRefusedOnceAndInCompany(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		const reads = 1000
		n := newWorld(t).nodes[0][1]
		starve(t, n)
		time.Sleep(time.Second / 2)
		stream := n.client.ReadStream(t.Context())
		go func() {
			for id := range uint64(reads) {
				stream.Send(&apiv1.ReadStreamRequest{Id: id, Read: &apiv1.ReadStreamRequest_Cell{Cell: &apiv1.GetCellRequest{Cell: testCell.String()}}})
				time.Sleep(time.Millisecond)
			}
			stream.CloseRequest()
		}()
		ended, moments, refused := map[uint64]bool{}, map[time.Time]bool{}, 0
		var longest uint32
		for res, err := stream.Receive(); err == nil; res, err = stream.Receive() {
			if ended[res.Id] {
				t.Fatalf("read %d ended twice", res.Id)
			}
			if ended[res.Id] = true; res.GetRefusal().GetReason() == "overloaded" && res.GetRefusal().RetryAfterSeconds >= 1 {
				longest = max(longest, res.GetRefusal().RetryAfterSeconds)
				refused++
				moments[time.Now()] = true
			}
		}
		if stream.CloseResponse(); longest < 1 || longest > 5 {
			t.Errorf("readers were sent away for up to %d s", longest)
		}
		if time.Sleep(time.Second); len(ended) != reads || refused < reads/2 || len(moments) > refused/10 || n.Admission.Memory.Used() != 0 {
			t.Errorf("%d reads ended; %d were refused, at %d moments; %d bytes are held", len(ended), refused, len(moments), n.Admission.Memory.Used())
		}
	})
}
