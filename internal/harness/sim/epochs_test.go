//go:build !race

package sim

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/guard"
	"github.com/twinsurge/twinsurge/internal/guard/guardpb"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/timing"
)

func (r *run) awaitEpoch() lease.Epoch {
	r.await(r.unpriced)
	return max(r.regions[event.East].priced(r.clients.cells[0]), r.regions[event.West].priced(r.clients.cells[0]))
}

func TestBothRegionsOfARestoredClusterPassTheirEpochsWhenPutBack(t *testing.T) {
	scenario(t, 1, fourRanges, func(r *run, east, west *region) {
		east.restoreFrom(east.copyEveryDisk())
		putBothBackAfterRestarts(r, east, west)
	})
}

func putBothBackAfterRestarts(r *run, east, west *region) {
	restart := func() lease.Epoch {
		r.restartBothRegions()
		return r.awaitEpoch()
	}
	putBack := []func(){east.copyDisks(), west.copyDisks()}
	restart()
	restart()
	before := restart()
	r.putBothBack(putBack)
	r.wantLater(before, restart())
}

func (r *run) putBothBack(putBack []func()) {
	r.prices = r.prices.Restored()
	r.disorder()
	for _, g := range r.regions {
		r.ledger.LoseRegion(g.id, r.Elapsed())
		g.forfeit()
		putBack[g.id]()
	}
}

func TestASecondRestorePassesTheFirstUnderEarlierClocks(t *testing.T) {
	scenario(t, 1, fourRanges, func(r *run, east, west *region) {
		backup := east.copyEveryDisk()
		r.pass(2 * time.Minute)
		east.restoreFrom(backup)
		before := r.awaitEpoch()
		r.prepareOrder = withOperatorsClock
		r.moveAllClocks(-2 * time.Minute)
		r.After(45*time.Second, func() { r.moveAllClocks(2 * time.Minute) })
		east.restoreFrom(backup)
		r.wantLater(before, r.awaitEpoch())
	})
}

// Each restart of both regions adds more to the zones' terms than the clock does meanwhile.
func TestASecondRestorePassesTheEpochsOfQuickRestarts(t *testing.T) {
	scenario(t, 1, fourRanges, func(r *run, east, west *region) {
		backup := east.copyEveryDisk()
		east.restoreFrom(backup)
		for range 20 {
			east.reboot()
			west.reboot()
			r.pass(4500 * ms)
		}
		wait := time.Duration(east.status().GetShards()[0].EpochWaitMs) * ms
		if wait > timing.Failover {
			r.fail(fmt.Errorf("prices wait %v for the clock", wait))
		}
		r.pass(wait)
		before := r.awaitEpoch()
		r.prices = r.prices.Restored()
		east.restoreFrom(backup)
		r.wantLater(before, r.awaitEpoch())
	})
}

func (r *run) wantLater(before, after lease.Epoch) {
	if after <= before {
		r.fail(fmt.Errorf("the zone's term went from %d to %d", before>>32, after>>32))
	}
}

func (r *run) moveAllClocks(by time.Duration) {
	for _, g := range r.regions {
		g.moveClocks(by)
	}
}

// withOperatorsClock gives an order as the commands do, from a machine whose clock is right.
func withOperatorsClock(g *region, order *shardpb.Order) *shardpb.Order {
	seen, _ := guard.Parse(g.status().GetGuard())
	order = proto.CloneOf(order)
	order.Guard = guard.Renew(nil, cmp.Or(seen, new(guardpb.Guard)), guard.Lasts)
	order.Guard.GiverMs = int64(g.run.Now())
	order.Guard.ReadMs = order.Guard.GiverMs
	return order
}

func TestOldDisksAreNotOpenedUnderSlowClocks(t *testing.T) {
	scenario(t, 1, fourRanges, func(r *run, east, _ *region) {
		putBack := east.copyDisks()
		r.pass(time.Minute)
		defer cutRegions(east, 0)()
		r.ledger.LoseRegion(east.id, r.Elapsed())
		east.forfeit()
		east.moveClocks(-50 * time.Second)
		defer east.moveClocks(50 * time.Second)
		putBack()
		east.reboot()
		r.pass(10 * time.Second)
		for _, order := range []*shardpb.Order{resumeOrder, {What: takeOverOrder.What, AfterTerm: new(uint32)}} {
			if err := east.tryOrder(withOperatorsClock(east, order)); !strings.Contains(fmt.Sprint(err), "s behind that of the machine") {
				r.fail(fmt.Errorf("%v ended with %v", order, err))
			}
		}
	})
}

// Both regions of a restored cluster start under clocks that are ahead, so their terms rise beyond the next restore's.
func TestClocksThatSendersContradictPayForNoTerm(t *testing.T) {
	scenario(t, 1, fourRanges, func(r *run, east, west *region) {
		backup := east.copyEveryDisk()
		east.restoreFrom(backup)
		before := r.awaitEpoch()
		r.moveAllClocks(4 * time.Minute)
		east.reboot()
		west.reboot()
		r.pass(time.Minute)
		before = max(before, east.priced(r.clients.cells[0]), west.priced(r.clients.cells[0]))
		r.prices = r.prices.Restored()
		r.moveAllClocks(-4 * time.Minute)
		east.restoreFrom(backup)
		r.wantLater(before, r.awaitEpoch())
	})
}

func TestARestoreByVersionFourWouldPassThisVersions(t *testing.T) {
	scenario(t, 1, fourRanges, func(r *run, east, _ *region) {
		east.restoreFrom(east.copyEveryDisk())
		r.wantLater(r.awaitEpoch(), lease.Epoch(1<<30+zone.SecondsAt(r.Now())+lease.LifeStride+1)<<32)
	})
}

func TestBothRegionsPassTheEpochsOfQuickRestartsWhenPutBack(t *testing.T) {
	scenario(t, 1, fourRanges, putBothBackAfterRestarts)
}

func TestRestartsOfOneRegionOfARestoredClusterStopNoPriceOfTheOther(t *testing.T) {
	scenario(t, 1, func(s *shape) { fourRanges(s); s.witness = true }, func(r *run, east, west *region) {
		east.restoreFrom(east.copyEveryDisk())
		for range 5 {
			for _, n := range west.nodes {
				n.Reboot()
				r.After(8*time.Second, n.hold())
			}
			back := r.Elapsed() + 10*time.Second
			r.await(func() error {
				for _, s := range east.shards() {
					if s.EpochWaitMs > 0 {
						r.fail(fmt.Errorf("the east's prices wait %d ms for the clock", s.EpochWaitMs))
					}
				}
				if r.Elapsed() < back {
					return errors.New("the west has yet to start")
				}
				return cmp.Or(r.unhealthy(), r.away())
			})
			if took := r.Elapsed() - back; took > time.Minute {
				r.fail(fmt.Errorf("the west took %v to return", took))
			}
		}
	})
}

// The later log hears the floor that its twin asks for before it asks for its own.
func TestARestoredClusterPricesSoonAfterItsRegionsStartInTurn(t *testing.T) {
	scenario(t, 2, fourRanges, func(r *run, east, _ *region) {
		east.restoreFrom(east.copyEveryDisk())
		before := r.awaitEpoch()
		for _, n := range r.nodes() {
			n.Reboot()
			r.After(time.Duration(20+5*n.region.id)*time.Second, n.hold())
		}
		r.pass(25 * time.Second)
		started := r.Elapsed()
		r.await(func() error { // a sender confirms the outage
			return east.nodes[r.Rand.IntN(len(east.nodes))].offer(0)
		})
		r.wantLater(before, r.awaitEpoch())
		if took := r.Elapsed() - started; took > 12*time.Second {
			r.fail(fmt.Errorf("prices took %v to return", took))
		}
	})
}

func (r *run) restartBothRegions() {
	for _, g := range r.regions {
		g.reboot()
	}
	r.await(r.unhealthy)
}

// forbidEpochWaits fails the run if the region's prices wait for the clock in the time to come.
func (g *region) forbidEpochWaits(while time.Duration) {
	for at := time.Duration(0); at < while; at += timing.Heartbeat {
		g.run.After(at, func() {
			for _, s := range g.shards() {
				if s.EpochWaitMs > 0 {
					g.run.fail(fmt.Errorf("the %v's prices wait %d ms for the clock", g.id, s.EpochWaitMs))
				}
			}
		})
	}
}

func TestOldDisksPassATakeoverThatCameJustAfterARestartOfBothRegions(t *testing.T) {
	scenario(t, 1, fourRanges, func(r *run, east, west *region) {
		putBack := []func(){east.copyDisks(), west.copyDisks()}
		r.restartBothRegions()
		east.forbidEpochWaits(timing.Gone)
		restore := losePowerEverywhere(west, 0)
		east.toldToTakeOver = true
		r.await(func() error { return east.tryOrder(takeOverOrder) })
		before := r.awaitEpoch()
		r.putBothBack(putBack)
		restore()
		r.restartBothRegions()
		r.wantLater(before, r.awaitEpoch())
	})
}

func TestARebuildJustAfterARestartOfBothRegionsStopsNoPrice(t *testing.T) {
	scenario(t, 1, fourRanges, func(r *run, east, west *region) {
		r.restartBothRegions()
		east.forbidEpochWaits(time.Minute)
		r.ledger.LoseRegion(west.id, r.Elapsed())
		west.wipe()
		west.restartWithClocksMoved(0)
		r.expect(time.Minute, r.unhealthy)
	})
}

func TestAnIdleRestoredClusterPricesSoonAfterAnOutage(t *testing.T) {
	showBug(t, "ORD-1301", `the east's prices wait \d+ ms for the clock`, func(s *shape) { fourRanges(s); s.sendEvery = 1000 * time.Hour }, func(r *run, east, _ *region) {
		east.restoreFrom(east.copyEveryDisk())
		for _, n := range r.nodes() {
			n.Reboot()
			r.After(time.Minute, n.hold())
		}
		r.pass(time.Minute + 20*time.Second)
		east.forbidEpochWaits(time.Second)
		r.pass(time.Second)
	})
}
