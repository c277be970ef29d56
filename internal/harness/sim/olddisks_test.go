//go:build !race

package sim

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/pricing/history"
)

func slowClimbsUnwitnessed(s *shape) { slowClimbs(3)(s); s.witness = false }

// A follower scans a cell's range in one region, by a cursor, wherever the gateway would let it.
type follower struct {
	cell    event.Cell
	cursor  history.Cursor
	trail   history.Trail
	records []history.Record
}

// follow also has the history judged at each of the region's nodes.
func (f *follower) follow(g *region, d time.Duration) {
	r := g.run
	for end := r.Elapsed() + d; r.Elapsed() < end && r.err == nil; r.pass(20 * ms) {
		for _, n := range g.nodes {
			if !n.Running() {
				continue
			}
			r.readHistory(n, f.cell)
			if v, _, err := n.Prices.PriceHistory(g.rangeOf(f.cell)); err == nil && !v.Lacking {
				if page, err := v.Next(history.Query{After: f.cursor, Trail: f.trail, To: math.MaxInt64, Limit: 1000}); err == nil {
					f.cursor, f.records = page.Next, append(f.records, page.Records...)
					f.trail = page.Trail
				}
			}
		}
	}
}

// expectAllOf wants it to have had every record that a region has now.
func (f *follower) expectAllOf(g *region, by event.Region) {
	held := g.scanned(f.cell, by)
	f.follow(g, time.Second)
	for _, owed := range held {
		if !slices.ContainsFunc(f.records, func(got history.Record) bool { return got.Cell == f.cell && sameRecord(got, owed) }) {
			g.run.fail(fmt.Errorf("a cursor has passed over %+v", owed))
		}
	}
}

// The disks are from the start of a climb, the rest of which the twin has. No event is lost.
func TestOldDisksVouchForNoPricesUntilTheyHearTheTwin(t *testing.T) {
	for _, cut := range []bool{false, true} {
		scenario(t, 2, slowClimbsUnwitnessed, func(r *run, east, _ *region) {
			cells, release := east.holdStill()
			putBack := east.snapshotInASurge(cells[0])
			r.pass(15 * time.Second)
			r.disorder()
			east.spared = true
			heal, sink := done, &follower{cell: cells[0]}
			if cut {
				heal = cutRegions(east, 0)
			}
			if putBack(); cut {
				r.prices.Abandon(r.Elapsed(), r.Elapsed()+time.Minute) // the price can't but jump
				east.insist(resumeOrder, func() {})
			}
			sink.follow(east, 10*time.Second)
			heal()
			sink.follow(east, 5*time.Second)
			release()
			east.spared = false
			r.pass(time.Minute)
			r.await(r.unhealthy)
			sink.expectAllOf(east, event.East)
		})
	}
}

func TestOldDisksThatAreToldToPriceGiveNoOldEpoch(t *testing.T) {
	for _, order := range []*shardpb.Order{resumeOrder, takeOverOrder} {
		scenario(t, 1, slowClimbsUnwitnessed, func(r *run, east, _ *region) {
			cells, release := east.holdStill()
			defer release()
			putBack := east.snapshotInASurge(cells[0])
			r.pass(15 * time.Second)
			last := east.awaitPrice(cells[0])
			defer cutRegions(east, 0)()
			putBack()
			r.disorder()                                           // the west runs on
			r.prices.Abandon(r.Elapsed(), r.Elapsed()+time.Minute) // the price can't but jump
			if east.insist(order, func() {}); !east.expectNothingBefore(last) {
				r.fail(errors.New("the east doesn't resume"))
			}
		})
	}
}

// The disks are from before the region's own rebuild. In a cut they can't know that, and are told to price.
func TestWhatDisksFromBeforeARebuildPublishedStaysInTheHistory(t *testing.T) {
	for _, cut := range []bool{false, true} {
		scenario(t, 2, slowClimbsUnwitnessed, func(r *run, east, west *region) {
			cells, release := west.holdStill()
			release()
			putBack := west.copyDisks()
			r.await(r.unhealthy)
			loseRegion(west, 0)()
			r.await(func() error {
				if !west.established {
					return errors.New("the west is being rebuilt")
				}
				return nil
			})
			r.await(r.unhealthy)
			r.crowd(west, cells[0], event.RideRequest)
			r.pass(10 * time.Second)
			r.disorder()
			west.spared = true
			for _, n := range west.nodes {
				n.Kill()
			}
			r.pass(time.Second) // or a late message would tell the old disks of the later ones
			heal, sink := done, &follower{cell: cells[0]}
			if cut {
				heal = cutRegions(east, 0)
			}
			var given []history.Record
			if putBack(); cut {
				west.insist(resumeOrder, func() {})
				r.pass(5 * time.Second)
				r.crowd(west, cells[1], event.RideRequest)
			}
			if sink.follow(west, 10*time.Second); cut {
				west.awaitPrice(cells[1])
				if given = west.scanned(cells[1], event.West); len(given) == 0 {
					r.fail(errors.New("the old disks have published nothing"))
				}
			}
			heal()
			sink.follow(west, 5*time.Second)
			west.spared, west.startedOver = false, true
			r.pass(time.Minute)
			r.await(r.unhealthy)
			sink.expectAllOf(west, event.West)
			for _, g := range r.regions {
				g.expectScanned(cells[1], event.West, given)
			}
		})
	}
}

// watchHistory has each node's history judged for a while, of every cell that the twin has prices of. The usual reads are too few for a short fault.
func (g *region) watchHistory(d time.Duration) {
	const every = 50 * ms
	for _, cell := range slices.Sorted(maps.Keys(g.twin().twinPrices)) {
		for _, n := range g.nodes {
			if n.Running() {
				g.run.readHistory(n, cell)
			}
		}
	}
	if d > 0 {
		g.run.After(every, func() { g.watchHistory(d - every) })
	}
}

// Whatever the disks may lack is from before the restart, and so expires. No watermark vouches for that time even then.
func TestScansWaitForASilentTwinOnlyAsLongAsPricesAreKept(t *testing.T) {
	const kept = 20 * time.Second
	scenario(t, 1, func(s *shape) { slowClimbsUnwitnessed(s); s.cluster.PriceHistory = kept }, func(r *run, east, west *region) {
		cells, release := east.holdStill()
		release()
		defer losePowerEverywhere(west, 0)()
		for range 2 {
			sink, restarted := &follower{cell: cells[0]}, r.Now()
			east.reboot()
			r.pass(3 * time.Second)
			east.takeOverAfter(0)
			r.crowd(east, cells[0], event.RideRequest)
			r.pass(2 * time.Second)
			given := east.awaitPrice(cells[0])
			if sink.follow(east, kept-time.Duration(r.Now()-restarted)*ms); len(sink.records) > 0 {
				r.fail(errors.New("a cursor has passed a time of which the twin may keep prices"))
			}
			sink.follow(east, 5*time.Second)
			if !slices.ContainsFunc(sink.records, func(got history.Record) bool { return sameQuote(&got.Quote, &given.Quote) }) {
				r.fail(fmt.Errorf("no scan has given %+v", given))
			}
			if _, marks, _ := east.holderOf(cells[0]).Prices.PriceHistory(east.rangeOf(cells[0])); marks[event.East] > restarted {
				r.fail(fmt.Errorf("the history's watermarks are %v, after a restart at %d", marks, restarted))
			}
		}
	})
}

func TestScansAndWatermarksGoOnOnceDisksAreCalledTheLatest(t *testing.T) {
	scenario(t, 1, slowClimbsUnwitnessed, func(r *run, east, west *region) {
		cells, release := east.holdStill()
		release()
		defer losePowerEverywhere(west, 0)()
		sink := &follower{cell: cells[0]}
		east.reboot()
		r.pass(3 * time.Second)
		east.takeOverAfter(0)
		r.crowd(east, cells[0], event.RideRequest)
		r.pass(2 * time.Second)
		given, priced := east.awaitPrice(cells[0]), r.Now()
		if advice := fmt.Sprint(east.status().Problems); !strings.Contains(advice, "region resume east --latest-disks") {
			r.fail(fmt.Errorf("status says %s", advice))
		}
		east.insist(latestDisksOrder, func() {})
		sink.follow(east, 3*time.Second)
		if !slices.ContainsFunc(sink.records, func(got history.Record) bool { return sameQuote(&got.Quote, &given.Quote) }) {
			r.fail(fmt.Errorf("no scan has given %+v", given))
		}
		if _, marks, _ := east.holderOf(cells[0]).Prices.PriceHistory(east.rangeOf(cells[0])); marks[event.East] < priced {
			r.fail(fmt.Errorf("the history's watermarks are %v, after a price by %d", marks, priced))
		}
	})
}
