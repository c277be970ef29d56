//go:build !race

package sim

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/pricing/history"
)

// The witness knows how far the twin may have come, so the survivor waits for its own time to pass that.
func TestPricesMadeAfterAnOverrideWithASlowClockChangeNoWholeHistory(t *testing.T) {
	priced := false
	scenario(t, 10, func(s *shape) { calmRegions(3, 1)(s); withWitness(s) }, func(r *run, _, _ *region) {
		r.awaitWitness()
		w := r.watchTwinsHistory()
		end := w.overrideSlowly(100)
		w.surge(25) // there is none if the twin has taken the zones over meanwhile
		view, marks := w.read()
		whole := marks[w.home.id] - lease.CommitWithin(r.shape.cluster.Lease)
		before, _ := view.Between(w.cell, 0, whole, math.MaxInt)
		end()
		view = w.wantEachOnce()
		if after, _ := view.Between(w.cell, 0, whole, math.MaxInt); !slices.EqualFunc(before, after, sameRecord) {
			r.fail(fmt.Errorf("the history up to %d was called whole with %+v, and now has %+v", whole, before, after))
		}
		priced = priced || len(w.given) > 0
	})
	if !priced {
		t.Error("no survivor priced again in the cut")
	}
}

// With no witness, nothing says how far the entries that were given up went. The twin's scan is past the survivor's first
// prices, by those of the lost entries. The survivor goes on pricing past the twin's position, and may restart in the cut.
func TestPricesResumedAfterAnOverrideWithASlowClockStayInTheHistory(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		scenario(t, 1, calmRegions(3, 1), func(r *run, _, _ *region) {
			w := r.watchTwinsHistory()
			end := w.overrideSlowly(100)
			w.resume()
			if w.surge(20); len(w.given) == 0 || w.given[0].Published > w.Now()-3000 || w.given[len(w.given)-1].Published < w.Now() {
				r.fail(fmt.Errorf("the survivor did not price on both sides of %d: %+v", w.Now(), w.given))
			}
			if survivor := w.survivor; restarts {
				survivor.Kill()
				survivor.start()
				r.pass(4 * time.Second)
			}
			end()
			w.wantEachOnce()
		})
	}
}

// The twin has lost prices too, and is rebuilt first. It hands the copies back, which the survivor has under other commit times.
func TestCopiesOfPricesThatAreHandedBackCountOnce(t *testing.T) {
	scenario(t, 1, slowClimbs(3), func(r *run, _, _ *region) {
		w := r.watchTwinsHistory()
		r.loseAClimbEach()
		end := w.overrideSlowly(0)
		w.resume()
		if w.surge(12); len(w.given) == 0 {
			r.fail(errors.New("the survivor gives no price in the cut"))
		}
		end()
		r.pass(20 * time.Second)
		twin := w.home.twin()
		twin.spared = false
		for try := 0; !twin.startedOver; try++ {
			if twin.startOver(); try > 30 {
				r.fail(errors.New("the twin doesn't start over"))
			}
			r.pass(time.Second)
		}
		r.pass(time.Minute)
		w.home.spared = false
		w.wantEachOnce()
	})
}

// The survivor last ran in an earlier cut, after a restart. To it, the prices of that cut have yet to be shipped.
func TestPricesThatAnotherHistoryHasShippedAreNotShippedAgain(t *testing.T) {
	scenario(t, 1, calmRegions(3, 1), func(r *run, _, _ *region) {
		w := r.watchTwinsHistory()
		w.dieInAnEarlierCut()
		r.pass(5 * time.Second)
		end := w.survivor.goOnInCut(0)
		w.survivor.start()
		r.pass(8 * time.Second)
		end()
		w.wantEachOnce()
	})
}

// As above, but it then prices by a slow clock, and restarts. Only the earlier cut's prices have been shipped.
func TestPricesThatAnotherHistoryHasNotShippedOutlastARestart(t *testing.T) {
	scenario(t, 2, calmRegions(3, 1), func(r *run, _, _ *region) {
		w := r.watchTwinsHistory()
		w.dieInAnEarlierCut()
		end := w.overrideSlowly(100)
		w.resume()
		w.surge(12)
		w.survivor.Kill()
		w.survivor.start()
		r.pass(4 * time.Second)
		end()
		w.wantEachOnce()
	})
}

// As above, but each start in the earlier cut has begun an era.
func TestPricesOutlastManyRestartsInOneDoubt(t *testing.T) {
	scenario(t, 1, calmRegions(3, 1), overrideAfterRestarts(8, false))
}

// The lists of eras used to hold 128. They now have only those with prices.
func TestPricesOutlastAnyNumberOfRestartsInOneDoubt(t *testing.T) {
	scenario(t, 1, calmRegions(3, 1), overrideAfterRestarts(130, true))
}

func overrideAfterRestarts(restarts int, prices bool) func(r *run, _, _ *region) {
	return func(r *run, _, _ *region) {
		w := r.watchTwinsHistory()
		heal := cutRegions(w.home, 0)
		for i := range event.Cell(restarts) {
			w.home.restartWithClocksMoved(0)
			if r.pass(5 * time.Second); prices {
				w.resume()
				r.crowd(w.home, w.cell&^(0o77<<18)|i/7%7<<21|i%7<<18, event.RideRequest) // in each of 49 cells in turn
				r.pass(2 * time.Second)
			}
		}
		w.dieInAnEarlierCut()
		heal()
		end := w.overrideSlowly(100)
		w.resume()
		w.surge(12)
		w.survivor.Kill()
		w.survivor.start()
		r.pass(4 * time.Second)
		end()
		w.wantEachOnce()
	}
}

// dieInAnEarlierCut has the region restart and price in a cut, which heals without the survivor.
func (w *historyWatch) dieInAnEarlierCut() {
	defer cutRegions(w.home, 0)()
	for _, n := range w.home.nodes {
		n.Kill()
	}
	for _, n := range w.home.nodes {
		n.start()
	}
	w.pass(4 * time.Second)
	w.resume()
	if w.surge(8); len(w.given) == 0 {
		w.fail(errors.New("there is no price in the first cut"))
	}
	w.pass(time.Second)
	w.survivor.Kill()
}

// The last shipments of the history that was given up arrive just after the twin has said where it stands, and have prices.
func TestLateShipmentsOfADeadHistoryHideNoPrices(t *testing.T) {
	scenario(t, 2, calmRegions(3, 1), func(r *run, _, _ *region) {
		w := r.watchTwinsHistory()
		deliver, end := w.priceBehindLateShipments()
		r.Network.Lose = func(msg any) bool {
			if receipt, ok := msg.(*shardpb.Receipt); ok && receipt.Greeting.Pairing.OverriddenAt == 0 {
				r.Network.Lose = nil
				r.After(100*ms, deliver)
			}
			return false
		}
		end()
		w.wantEachOnce()
	})
}

// The survivor has numbered its copies by the twin's position, and the link fails again before they cross. Its probes then show no doubt.
func TestLateShipmentsHideNoPricesThoughTheLinkFailsAgain(t *testing.T) {
	scenario(t, 1, calmRegions(3, 1), func(r *run, _, _ *region) {
		w := r.watchTwinsHistory()
		deliver, end := w.priceBehindLateShipments()
		w.failAfterTheAnswer(deliver, func() {})
		end()
		w.wantEachOnce()
	})
}

// The twin's new leader knows nothing of the answer.
func TestLateShipmentsHideNoPricesThoughTheTwinChangesLeader(t *testing.T) {
	scenario(t, 1, calmRegions(3, 1), func(r *run, _, _ *region) {
		w := r.watchTwinsHistory()
		deliver, end := w.priceBehindLateShipments()
		w.failAfterTheAnswer(deliver, func() {
			leader := w.home.twin().leader()
			leader.Kill()
			r.After(5*time.Second, leader.start)
		})
		end()
		w.wantEachOnce()
	})
}

// The twin hears a late probe of the history that was given up, and then its shipments.
func TestLateShipmentsHideNoPricesBehindALateProbe(t *testing.T) {
	scenario(t, 1, calmRegions(3, 1), func(r *run, _, _ *region) {
		w := r.watchTwinsHistory()
		deliver, end := w.priceBehindLateShipments()
		w.failAfterTheAnswer(deliver, func() {
			n := w.home.twin().leader()
			n.do(func() { n.Shards[0].Receive(w.heldFrom, &shardpb.Shipment{Greeting: w.held[0].Greeting, Probe: true}) })
		})
		end()
		w.wantEachOnce()
	})
}

// The first late shipment came from the survivor's node, which so hears where the twin stands before any probe has crossed. The rest follow.
func TestLateShipmentsHideNoPricesBehindAnUnaskedReceipt(t *testing.T) {
	scenario(t, 1, calmRegions(3, 1), func(r *run, _, _ *region) {
		w := r.watchTwinsHistory()
		deliver, end := w.priceBehindLateShipments()
		r.Network.Lose = func(msg any) bool {
			s, ships := msg.(*shardpb.Shipment)
			return ships && s.Greeting.Pairing.OverriddenAt != 0
		}
		n := w.home.twin().leader()
		n.do(func() { n.Shards[0].Receive(w.heldFrom.At(w.survivor.Name), w.held[0]) })
		r.After(2*time.Second, func() { deliver(); r.Network.Lose = nil })
		end()
		w.wantEachOnce()
	})
}

// failAfterTheAnswer lets the twin say once where it stands. For 3 s then only the survivor's probes cross, and the late shipments come first.
func (w *historyWatch) failAfterTheAnswer(deliver, meanwhile func()) {
	answered := false
	w.Network.Lose = func(msg any) bool {
		switch msg := msg.(type) {
		case *shardpb.Receipt:
			if msg.Greeting.Pairing.OverriddenAt != 0 {
				return false
			} else if answered {
				return true
			}
			answered = true
			w.After(500*ms, meanwhile)
			w.After(3*time.Second, func() { deliver(); w.Network.Lose = nil })
		case *shardpb.Shipment:
			return !msg.Probe && msg.Greeting.Pairing.OverriddenAt != 0
		}
		return false
	}
}

// priceBehindLateShipments has the survivor price in a cut by a slow clock, while the last shipments of the others are held up.
func (w *historyWatch) priceBehindLateShipments() (deliver, end func()) {
	w.survivor.Kill()
	w.pass(19 * time.Second)
	w.crowd(w.home, w.cell, event.RideRequest)
	deliver = w.holdShipmentsFor(time.Second)
	end = w.survivor.goOnInCut(15 * time.Second)
	w.survivor.start()
	w.pass(4 * time.Second)
	w.resume()
	w.surge(14)
	return deliver, end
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
	scanned  []history.Record
	held     []*shardpb.Shipment
	heldFrom actor.Addr
}

func (r *run) watchTwinsHistory() *historyWatch {
	const quiet = event.Cell(0x892a100d2c3ffff + 3<<18)
	w := &historyWatch{run: r, home: r.regions[r.shape.cluster.Home(quiet.Zone())], cell: quiet}
	w.survivor = w.home.find(w.home.plan.Ranges[quiet.Range(r.shape.cluster.Ranges)].Replicas[1])
	r.every(50*ms, w.scan)
	return w
}

func (w *historyWatch) read() (view history.View, marks [2]event.Millis) {
	for _, n := range w.home.twin().nodes {
		if !n.Running() {
			continue
		}
		if view, marks, err := n.Prices.PriceHistory(w.cell.Range(w.shape.cluster.Ranges)); err == nil {
			return view, marks
		}
	}
	return view, marks
}

func (w *historyWatch) scan() {
	view, _ := w.read()
	page, err := view.Next(history.Query{After: w.cursor, To: math.MaxInt64, Limit: 3})
	w.fail(err)
	w.cursor = page.Next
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

func (w *historyWatch) resume() {
	w.home.insist(&shardpb.Order{What: &shardpb.Order_ResumePricing{ResumePricing: true}}, func() {})
}

// surge keeps the cell's price moving for some seconds, with ever more riders and drivers by turns.
func (w *historyWatch) surge(seconds uint64) {
	for i := range seconds {
		kind, people := event.RideRequest, 20*(i+1)
		if i/3%2 == 1 {
			kind = event.DriverAvailable
		}
		for try := range event.Millis(3) { // only some reach the survivor
			w.crowdOf(people, w.home, w.cell, kind, w.Now()-16_000-try)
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
	if !slices.IsSortedFunc(w.scanned, func(a, b history.Record) int {
		return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Version, b.Version))
	}) {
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
