//go:build !race

package sim

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/pricing/history"
)

// The twin's scan is past the survivor's time, by the prices of the lost entries.
func TestASurvivorWithASlowClockChangesNoWholeHistory(t *testing.T) {
	for _, witnessed := range []bool{false, true} {
		scenario(t, 3, func(s *shape) { calmRegions(3, 1)(s); s.witness = witnessed }, func(r *run, _, _ *region) {
			w := r.watchTwinsHistory()
			end := w.overrideSlowly(100)
			view, marks := w.read()
			whole := marks[w.home.id] - lease.CommitWithin(r.shape.cluster.Lease)
			before, _ := view.Between(w.cell, 0, whole, math.MaxInt)
			r.await(w.home.leaderless) // the operator tries one node after another, and two are dead
			for range 7 {
				w.home.order(resumeOrder, func(error) {})
				w.surge(5)
			}
			if w.home.expectDormant(apiv1.DormantVoters); len(w.scanned) == 0 || len(w.given) > 0 {
				r.fail(fmt.Errorf("the twin has %d of the lost prices, and the survivor gave %+v", len(w.scanned), w.given))
			}
			end()
			view = w.wantEachOnce()
			if after, _ := view.Between(w.cell, 0, whole, math.MaxInt); !slices.EqualFunc(before, after, sameRecord) {
				r.fail(fmt.Errorf("the history up to %d was called whole with %+v, and now has %+v", whole, before, after))
			}
		})
	}
}

// The range's replicas have prices that the survivor lacks, and its slow clock dates the override before them. No event is lost.
// The log hears the replicas only once it has been trimmed, and perhaps overridden again.
func TestPricesThatASlowSurvivorLostAreReported(t *testing.T) {
	for _, again := range []string{"never", "while dormant", "once admitted"} {
		t.Run(again, func(t *testing.T) {
			scenario(t, 1, func(s *shape) {
				calmRegions(7, 32)(s)
				s.checkpointEvery = time.Second
				s.tuning.TrimSlack = 0
				s.tuning.Log.SegmentBytes = 512
			}, func(r *run, east, _ *region) {
				cells, release := east.holdStill()
				cell, _, log := east.apartFromTheLog(cells)
				east.spared = true
				r.clients.closing = true
				r.crowd(east, cell, event.RideRequest)
				r.pass(2 * time.Second)
				heal := cutRegions(east, 0)
				log[0].Kill()
				r.pass(10 * time.Second)
				r.Network.Lose = func(msg any) bool { _, report := msg.(*leasepb.Kept); return report }
				override := func() {
					east.goOnFrom(log, log[0])
					startEmpty(log[1:])
					r.pass(5 * time.Second)
				}
				log[0].ClockError -= time.Minute
				override()
				log[0].ClockError += time.Minute
				if again == "while dormant" {
					r.pass(10 * time.Second)
					override()
				}
				heal()
				east.awaitVerdict(done)
				r.pass(20 * time.Second)
				if again == "once admitted" {
					override()
					east.awaitVerdict(done)
					r.pass(20 * time.Second)
				}
				if east.status().Shards[0].LackingPrices != nil {
					r.fail(errors.New("the log has heard of the loss already"))
				}
				r.Network.Lose = nil
				if r.pass(10 * time.Second); east.status().Shards[0].LackingPrices == nil {
					r.fail(errors.New("status says nothing of the prices that only the east's ranges have"))
				}
				east.spared = false
				release()
			})
		})
	}
}

// The survivor last ran in an earlier cut, after a restart. To it, the prices of that cut have yet to be shipped.
func TestPricesThatAnotherHistoryHasShippedAreNotShippedAgain(t *testing.T) {
	scenario(t, 2, calmRegions(3, 1), func(r *run, _, _ *region) {
		w := r.watchTwinsHistory()
		heal := cutRegions(w.home, 0)
		w.restartAndPrice(8)
		r.pass(time.Second)
		w.survivor.Kill()
		heal()
		r.pass(5 * time.Second)
		end := w.survivor.goOnInCut(0)
		w.survivor.start()
		r.pass(8 * time.Second)
		end()
		w.wantEachOnce()
	})
}

// A log keeps only 32 earlier lives once it is admitted. Until then it must not forget the one that its twin has recorded.
func TestPricesOutlastAnyNumberOfRestartsInOneCut(t *testing.T) {
	scenario(t, 1, calmRegions(3, 1), func(r *run, _, _ *region) {
		w := r.watchTwinsHistory()
		heal := cutRegions(w.home, 0)
		for range 130 {
			w.restartAndPrice(4)
		}
		heal()
		if w.wantEachOnce(); r.Reached["region started over"] > 0 {
			r.fail(errors.New("the latest disks were refused"))
		}
	})
}

func (w *historyWatch) restartAndPrice(seconds uint64) {
	given := len(w.given)
	w.home.reboot()
	w.pass(4 * time.Second)
	w.home.resume(resumeOrder)
	if w.surge(seconds); len(w.given) == given {
		w.fail(errors.New("there is no price in the cut"))
	}
}

// The last shipments of the life that was given up have events and prices. If they come before the twin has recorded the
// survivor, it is refused. Later they move nothing, whether the twin has changed leader or hears a late probe first.
func TestLateShipmentsOfADeadLifeHideNoPrices(t *testing.T) {
	for name, late := range map[string]func(w *historyWatch, deliver func()){
		"before the request": func(w *historyWatch, deliver func()) { w.After(time.Second, deliver) },
		"as the request is on its way": func(w *historyWatch, deliver func()) {
			w.Network.Lose = func(msg any) bool {
				if m, ok := msg.(interface{ GetGreeting() *shardpb.Greeting }); ok && m.GetGreeting().GetRecovery().GetRequest() != nil {
					w.Network.Lose = nil
					w.After(0, deliver)
				}
				return false
			}
		},
		"in a further cut": func(w *historyWatch, deliver func()) {
			w.home.awaitVerdict(done)
			defer cutRegions(w.home, 0)()
			w.surge(3)
			w.wantIgnored(deliver)
		},
		"at a new leader, behind a late probe": func(w *historyWatch, deliver func()) {
			w.home.awaitVerdict(done)
			defer cutRegions(w.home, 0)()
			leader := w.home.twin().leader()
			leader.Kill()
			w.surge(4)
			leader.start()
			w.held = slices.Insert(w.held, 0, &shardpb.Shipment{Greeting: w.held[0].Greeting, Probe: true})
			w.wantIgnored(deliver)
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 2, func(s *shape) { calmRegions(3, 1)(s); s.witness, s.tuning.TrimSlack = false, time.Hour }, func(r *run, _, _ *region) {
				w := r.watchTwinsHistory()
				r.pass(15 * time.Second) // for the leases to settle
				r.clients.closing = true
				w.survivor.Kill()
				r.pass(19 * time.Second)
				w.crowd(w.home, w.cell, event.RideRequest)
				deliver := w.holdShipmentsFor(time.Second)
				end := w.survivor.goOnInCut(15 * time.Second)
				w.survivor.start()
				r.await(w.home.leaderless)
				r.pass(4 * time.Second)
				w.home.spared = true
				end()
				late(w, deliver)
				w.home.awaitVerdict(done)
				w.home.spared = false
				r.pass(20 * time.Second)
				r.await(r.unhealthy)
				if w.surge(8); len(w.given) == 0 {
					r.fail(errors.New("the region gives no price"))
				}
				w.wantEachOnce()
			})
		})
	}
}

func (w *historyWatch) wantIgnored(deliver func()) {
	position := func() int64 { return w.home.twin().status().Shards[0].TwinClosedMs }
	before := position()
	deliver()
	if w.surge(2); position() != before || w.home.status().Shards[0].Dormant != "" {
		w.fail(fmt.Errorf("the twin has moved by %d ms, and the survivor says %v", position()-before, w.home.status().Shards[0]))
	}
}

// holdShipmentsFor keeps those of the cell's region from the twin, until deliver is called.
func (w *historyWatch) holdShipmentsFor(d time.Duration) (deliver func()) {
	w.heldFrom = actor.Addr{Region: w.home.id, Node: w.home.leader().Name, Service: actor.Log}
	incarnation := w.home.leader().Shards[0].History().Extent().Head.Incarnation
	w.Network.Lose = func(msg any) bool {
		s, ships := msg.(*shardpb.Shipment)
		if ships = ships && !s.Probe && s.Greeting.Pairing.Incarnation == incarnation; ships {
			w.held = append(w.held, proto.CloneOf(s))
		}
		return ships
	}
	w.pass(d)
	w.Network.Lose = nil
	return func() {
		n := w.home.twin().leader()
		n.do(func() {
			for _, s := range w.held {
				n.Shards[0].Receive(w.heldFrom, s)
			}
		})
	}
}

// historyWatch scans the twin's history of one cell's range, as a sink does, and notes what the cell's own region gives out.
type historyWatch struct {
	*run
	home     *region
	survivor *server
	cell     event.Cell
	given    []board.Publication
	cursor   history.Cursor
	trail    history.Trail
	scanned  []history.Record
	held     []*shardpb.Shipment
	heldFrom actor.Addr
}

func (r *run) watchTwinsHistory() *historyWatch {
	const quiet = event.Cell(0x892a100d2c3ffff + 3<<18)
	w := &historyWatch{run: r, home: r.regions[r.shape.cluster.Home(quiet.Zone())], cell: quiet}
	w.survivor = w.home.find(w.home.plan.Ranges[r.shape.cluster.RangeOf(quiet)].Replicas[1])
	r.every(50*ms, w.scan)
	return w
}

func (w *historyWatch) read() (view history.View, marks [2]event.Millis) {
	for _, n := range w.home.twin().nodes {
		if !n.Running() {
			continue
		}
		if view, marks, err := n.Prices.PriceHistory(w.shape.cluster.RangeOf(w.cell)); err == nil {
			return view, marks
		}
	}
	return view, marks
}

func (w *historyWatch) scan() {
	view, _ := w.read()
	page, err := view.Next(history.Query{After: w.cursor, Trail: w.trail, To: math.MaxInt64, Limit: 3})
	w.fail(err)
	w.cursor = page.Next
	w.trail = page.Trail
	w.scanned = append(w.scanned, slices.DeleteFunc(page.Records, func(r history.Record) bool { return r.Cell != w.cell || r.Restated })...)
}

// overrideSlowly gives up entries that have some riders and their prices, and has the survivor go on in a cut under commit times that the twin has passed.
func (w *historyWatch) overrideSlowly(lostRiders uint64) (end func()) {
	survivor := w.survivor
	survivor.Kill()
	w.pass(17 * time.Second)
	w.crowdOf(lostRiders, w.home, w.cell, event.RideRequest, w.Now())
	w.pass(3 * time.Second)
	end = survivor.goOnInCut(15 * time.Second)
	survivor.start()
	w.pass(4 * time.Second)
	return end
}

// surge keeps the cell's price moving for some seconds, with ever more riders and drivers by turns.
func (w *historyWatch) surge(seconds uint64) {
	for i := range seconds {
		kind, people := event.RideRequest, 20*(i+1)
		if i/3%2 == 1 {
			kind = event.DriverAvailable
		}
		for try := range event.Millis(3) { // only some reach the survivor
			w.crowdOf(people, w.home, w.cell, kind, min(w.Now()-16_000, w.survivor.Now()-1000)-try)
		}
		w.pass(time.Second)
		for _, n := range w.home.nodes {
			if !n.Running() {
				continue
			}
			if got, err := n.Prices.Multiplier(w.cell); err == nil && got.Published != 0 {
				w.given = append(w.given, got)
			}
		}
	}
}

// wantEachOnce waits for the rebuild, checks the scan and every history, and returns the twin's.
func (w *historyWatch) wantEachOnce() history.View {
	w.pass(20 * time.Second)
	w.settle()
	if !slices.IsSortedFunc(w.scanned, byEpochAndVersion) {
		w.fail(fmt.Errorf("the scan went back: %+v", w.scanned))
	}
	all, _, err := w.recall(w.cell)
	w.fail(err)
	for _, h := range append(all, recollection{node: "the scan", listed: w.scanned}) {
		for _, given := range w.given {
			others := slices.DeleteFunc(slices.Clone(h.listed), func(l history.Record) bool { return sameQuote(&l.Quote, &given.Quote) && !l.Restated })
			if times := len(h.listed) - len(others); times != 1 {
				w.fail(fmt.Errorf("%s has %+v %d times", h.node, given, times))
			}
		}
	}
	view, _ := w.read()
	return view
}
